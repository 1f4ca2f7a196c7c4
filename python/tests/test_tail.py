"""`tarn tail` finds one key's messages, in the launcher's log and in Kafka."""

import base64
import json
import struct
import subprocess
from pathlib import Path
from typing import Any

import pytest
from known_issues import launch
from support import SERVERS, Launcher, server, wait_for

CODE = """
job = tarn.Job("tailed")
numbers = job.source("in", int)
numbers.key_by(lambda it: it % 10 - 2).sink("by-number")
numbers.key_by(lambda it: f"card {it % 10}").sink("by-text")
"""
COUNT = 3000


def check(job: Launcher, *flags: str) -> None:
    def tail(stream: str, *more: str) -> list[Any]:
        return [json.loads(it) for it in job.tarn("tail", stream, "--no-follow", *flags, *more).splitlines()]

    wait_for(lambda: len(tail("by-number")) == len(tail("by-text")) == COUNT)
    for stream, key, remainder in ("by-number", "5", 7), ("by-number", "-1", 1), ("by-text", "card 3", 3):
        assert sorted(it["value"] for it in tail(stream, "--key", key)) == list(range(remainder, COUNT, 10))
    assert tail("by-text", "--key", "card") == tail("by-text", "--from", "end") == []
    first, *others = tail("by-text", "--key", "card 3")
    place = ["--partition", str(first["partition"]), "--from", str(first["offset"] + 1)]
    assert tail("by-text", "--key", "card 3", *place) == others


def test_in_the_launchers_log(tmp_path: Path) -> None:
    with launch(tmp_path, CODE, parallelism=2) as job:
        job.await_protection()
        job.send("in", *range(COUNT))
        check(job)


def test_in_kafka(tmp_path: Path) -> None:
    def produce(*numbers: int) -> None:
        lines = "".join(f"{it}\n" for it in numbers)
        subprocess.run(["kcat", "-b", address, "-P", "-t", "in"], input=lines, text=True, check=True)

    with server("kafka", tmp_path / "kafka", 29940, "--heap", "256m", "--set", "num.partitions=2") as address:
        create = ["--bootstrap-server", address, "--create", "--topic", "in"]
        subprocess.run([str(SERVERS), "tool", "TopicCommand", *create], check=True)
        produce(*range(COUNT))
        # A transaction's markers take offsets, but are no messages.
        with launch(tmp_path, CODE, "--kafka", address, "--kafka-option", "sink=transactional", parallelism=2) as job:
            job.await_protection()
            check(job, "--kafka", address)
            with pytest.raises(AssertionError, match=f"tarn tail --kafka {address}"):
                job.tarn("tail", "by-text")
            with pytest.raises(AssertionError, match="does not exist"):
                job.tarn("tail", "by-txet", "--kafka", address)
            command = ["tarn", "tail", "by-text", "--kafka", address, "--key", "card 1"]
            with subprocess.Popen(command, env=job.variables, stdout=subprocess.PIPE) as following:
                assert following.stdout
                try:
                    assert all(following.stdout.readline() for _ in range(COUNT // 10))
                    produce(COUNT, COUNT + 1)
                    assert json.loads(following.stdout.readline())["value"] == COUNT + 1
                    grow = ["--bootstrap-server", address, "--alter", "--topic", "by-text", "--partitions", "9"]
                    subprocess.run([str(SERVERS), "tool", "TopicCommand", *grow], check=True)
                    to_the_last = ["kcat", "-b", address, "-P", "-t", "by-text", "-p", "8", "-k", "card 1"]
                    wait_for(lambda: subprocess.run(to_the_last, input=b"-1").returncode == 0)
                    assert json.loads(following.stdout.readline())["partition"] == 8
                finally:
                    following.kill()


def test_a_number_is_sought_in_one_order_of_bytes(tmp_path: Path) -> None:
    with launch(tmp_path, 'job = tarn.Job("copy"); job.source("in", int).sink("out")') as job:
        job.await_protection()
        keys = {it: base64.b64encode(struct.pack(">i", it)).decode() for it in (256, 65536)}
        job.tarn("send", "in", input="".join(json.dumps({"key_base64": keys[it], "value": it}) + "\n" for it in keys))
        job.lines("in", 2)
        for flags, expected in ([], 256), (["--little-endian"], 65536):
            shown = job.tarn("tail", "in", "--no-follow", "--key", "256", *flags).splitlines()
            assert [json.loads(it)["value"] for it in shown] == [expected]
