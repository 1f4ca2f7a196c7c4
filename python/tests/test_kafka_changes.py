"""Topics that gain partitions, or lose their beginnings or their ends, under a job."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest
from known_issues import expect, known_issue, launch, script, settled
from support import PATIENCE_S, SERVERS, Launcher, server, wait_for


class Broker:
    def __init__(self, folder: Path, address: str) -> None:
        self.folder, self.address, self.flag = folder, address, f"--kafka={address}"

    def tool(self, name: str, *words: str) -> None:
        subprocess.run([str(SERVERS), "tool", name, "--bootstrap-server", self.address, *words], check=True)

    def topic(self, verb: str, name: str, partitions: int = 1) -> None:
        self.tool("TopicCommand", f"--{verb}", "--topic", name, "--partitions", str(partitions))

    def send(self, topic: str, *values: object, partition: int = 0) -> None:
        lines = "".join(f"k:{json.dumps(value)}\n" for value in values)
        command = ["kcat", "-b", self.address, "-PK:", "-t", topic, "-p", str(partition)]
        subprocess.run(command, input=lines, text=True, check=True)

    def values(self, topic: str) -> list[Any]:
        lines = subprocess.check_output(["kcat", "-b", self.address, "-Ceq", "-t", topic], text=True)
        return [json.loads(line) for line in lines.splitlines()]

    def delete_before(self, topic: str, partition: int, offset: int) -> None:
        order = self.folder / "order.json"
        order.write_text(json.dumps({"partitions": [{"topic": topic, "partition": partition, "offset": offset}]}))
        self.tool("DeleteRecordsCommand", "--offset-json-file", str(order))

    def lose_all_of(self, topic: str) -> None:
        subprocess.run([str(SERVERS), "kill", "kafka", "--dir", str(self.folder)], check=True)
        os.truncate(self.folder / f"kafka-1/data/{topic}-0/{0:020}.log", 0)
        subprocess.run([str(SERVERS), "start", "kafka", "--dir", str(self.folder)], check=True)


@pytest.fixture
def broker(tmp_path: Path, worker_id: str) -> Iterator[Broker]:
    port = 29000 + 10 * int(worker_id.removeprefix("gw").replace("master", "0"))
    settings = ["--set", "num.partitions=1", "--set", "auto.create.topics.enable=false"]
    with server("kafka", tmp_path, port, "--heap", "256m", *settings) as address:
        broker = Broker(tmp_path, address)
        broker.topic("create", "in")
        yield broker


COPY = """
job = tarn.Job("copy")
job.source("in", int, start={start!r}).sink("out")
"""
WINDOWS = """
job = tarn.Job("windows")
times = job.source("in", int, time=lambda it: (1_700_000_000 + it) * 10**6, lag=0).key_by(lambda _: 0)
counts, late = times.window(100, lambda count, _: count + 1, initial=int, name="count")
counts.map(lambda it: it.value).sink("out")
late.sink("late")
"""
JOIN = """
job = tarn.Job("join")
table = job.source("table", tarn.Changelog(tarn.Text(), int))
job.source("in", int, start="latest").key_by(lambda _: "k").join_table(table, lambda n, _: n, name="join").sink("out")
"""


@pytest.mark.parametrize("parallelism", [1, 3])
def test_the_watermark_waits_for_an_added_partition(tmp_path: Path, broker: Broker, parallelism: int) -> None:
    with launch(tmp_path, WINDOWS, broker.flag, parallelism=parallelism) as job:
        job.await_protection()
        for added in (1, 2):
            broker.topic("alter", "in", added + 1)
            broker.send("in", 100 * added + 1, partition=added)
            for partition in range(added + 1):
                broker.send("in", 100 * added + 100, partition=partition)
            wait_for(lambda: broker.values("out")[added - 1 :] or broker.values("late"))  # noqa: B023
        assert (broker.values("out"), broker.values("late")) == ([1, 3], [])


def test_it_does_so_however_long_an_idle_task_takes_to_find_that(tmp_path: Path, broker: Broker) -> None:
    flags = [broker.flag, "--disk-reserve=1MiB", "--silence=12s", "--parallelism=3"]
    with Launcher(tmp_path, script(tmp_path, WINDOWS), flags=flags) as job:
        workers = job.await_protection()["workers"]
        [owner] = [
            it["pid"]
            for it in workers
            if any((t["vertex"], t["index"], t["role"]) == (0, 1, "primary") for t in it["tasks"])
        ]
        broker.send("in", 100)
        wait_for(lambda: any(it["offset"] for it in job.status()["vertices"][0].get("partitions") or []))
        os.kill(owner, signal.SIGSTOP)
        try:
            broker.topic("alter", "in", 2)
            broker.send("in", 101, partition=1)
            broker.send("in", 200)
            time.sleep(4)
        finally:
            os.kill(owner, signal.SIGCONT)
        broker.send("in", 200, partition=1)
        assert (wait_for(lambda: broker.values("out")), broker.values("late")) == ([2], [])


def test_a_source_that_awaits_its_turn_notices_that_its_topic_has_lost_its_end(tmp_path: Path, broker: Broker) -> None:
    broker.send("in", -1, -2)
    with launch(tmp_path, JOIN, broker.flag) as job:
        wait_for(
            lambda: any(it["offset"] == 2 for v in job.status().get("vertices", []) for it in v.get("partitions") or [])
        )
    broker.lose_all_of("in")
    broker.send("in", 1, 2, 3)
    broker.topic("create", "table")
    with launch(tmp_path, JOIN, broker.flag) as job:
        assert "has lost its messages" in wait_for(lambda: job.status().get("error") or broker.values("out"))


def save(folder: Path, broker: Broker) -> None:
    broker.send("in", 1, 2)
    with launch(folder, COPY.format(start="earliest"), broker.flag, parallelism=2) as job:
        job.await_protection()
        wait_for(lambda: broker.values("out")[1:])
        job.tarn("savepoint", "--stop", str(folder / "saved"))
        job.process.wait(PATIENCE_S)


def test_a_start_from_a_savepoint_notices_that_a_stream_has_lost_earlier_output(tmp_path: Path, broker: Broker) -> None:
    save(tmp_path, broker)
    broker.lose_all_of("out")
    broker.send("out", 7, 8, 9)
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag, "--dir=new", "--from=saved", "--yes") as job:
        assert 'output "out" has lost messages' in settled(job)


def test_so_does_a_rollback_after_that_start(tmp_path: Path, broker: Broker) -> None:
    save(tmp_path, broker)
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag, "--dir=new", "--from=saved", "--yes") as job:
        job.await_protection()
        job.tarn("checkpoint")
    broker.lose_all_of("out")
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag, "--dir=new") as job:
        assert 'wrote to output "out"' in wait_for(lambda: job.status().get("error"))
        job.tarn("recover", "--yes")
        broker.send("in", 3)
        assert wait_for(lambda: broker.values("out")) == [3]


def test_a_source_whose_place_was_given_up_misses_the_start_of_an_added_partition(
    tmp_path: Path, broker: Broker
) -> None:
    broker.send("in", 1)
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag, parallelism=2) as job:
        job.await_protection()
        wait_for(lambda: broker.values("out"))
        broker.tool("TopicCommand", "--delete", "--topic", "in")
        broker.topic("create", "in")
        wait_for(lambda: job.status().get("error"))
        job.tarn("recover", "--yes")
        broker.send("in", 2)
        wait_for(lambda: 2 in broker.values("out"))
        job.tarn("stop")
    broker.topic("alter", "in", 2)
    broker.send("in", 3, 4, partition=1)
    broker.delete_before("in", 1, 1)
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag, parallelism=2) as job:
        assert "retention has deleted" in wait_for(lambda: job.status().get("error") or broker.values("out")[2:])


def test_a_recent_start_takes_an_emptied_partition_for_a_quiet_one(tmp_path: Path, broker: Broker) -> None:
    broker.send("in", 1)
    broker.delete_before("in", 0, 1)
    start = datetime.now(timezone(timedelta())).isoformat()
    with launch(tmp_path, COPY.format(start=start), broker.flag) as job:
        wait_for(
            lambda: job.status().get("error") or any(it.get("partitions") for it in job.status().get("vertices", []))
        )
        broker.send("in", 2)
        assert wait_for(lambda: job.status().get("error") or broker.values("out")) == [2]


def lose_input_since_the_checkpoint(folder: Path, broker: Broker) -> None:
    with launch(folder, COPY.format(start="earliest"), broker.flag, "--checkpoint-interval=10m") as job:
        job.await_protection()
        job.tarn("checkpoint")
        broker.send("in", 1)
        wait_for(lambda: broker.values("out"))
    broker.lose_all_of("in")


def test_a_replay_fails_by_name_if_its_input_ends_short(tmp_path: Path, broker: Broker) -> None:
    lose_input_since_the_checkpoint(tmp_path, broker)
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag) as job:
        # The replay first gives the broker half a minute.
        time.sleep(30)
        assert 'topic "in" up to offset 1' in wait_for(lambda: job.status().get("error"))


@known_issue("known-129")
def test_known_issues_a_start_needs_no_deleted_message_from_before_its_time(tmp_path: Path, broker: Broker) -> None:
    broker.send("in", 1)
    broker.delete_before("in", 0, 1)
    start = datetime.now(timezone(timedelta())).isoformat()
    broker.send("in", 2)
    broker.topic("create", "out")
    with launch(tmp_path, COPY.format(start=start), broker.flag) as job:
        got = wait_for(lambda: job.status().get("error") or broker.values("out"))
    expect("failed" if "retention has deleted" in got else got, [2], symptom="failed")


def test_a_replay_names_an_input_that_has_other_messages(tmp_path: Path, broker: Broker) -> None:
    lose_input_since_the_checkpoint(tmp_path, broker)
    broker.send("in", 7)
    with launch(tmp_path, COPY.format(start="earliest"), broker.flag) as job:
        assert 'topic "in"' in wait_for(lambda: job.status().get("error"))
        job.tarn("recover", "--yes")
        broker.send("in", 8)
        wait_for(lambda: 8 in broker.values("out"))


def test_a_value_of_null_is_not_copied_as_a_tombstone(tmp_path: Path, broker: Broker) -> None:
    code = 'job, it = tarn.Job("copy"), tarn.WithMetadata(tarn.Json(), null=tarn.NULL)\njob.source("in", it).sink("out", it)'
    broker.send("in", None)
    with launch(tmp_path, code, broker.flag) as job:
        job.await_protection()
        sizes = ["kcat", "-b", broker.address, "-Ceq", "-t", "out", "-f", "%S"]
        assert wait_for(lambda: subprocess.check_output(sizes)) == b"4"
