"""Open bugs in where a Kafka source starts; see docs/known-issues.md."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from known_issues import expect, known_issue, launch
from support import SERVERS, server, wait_for

DAY_S = 86_400


class Broker:
    def __init__(self, address: str) -> None:
        self.address, self.flag = address, f"--kafka={address}"

    def manage(self, verb: str, topic: str) -> None:
        command = [str(SERVERS), "tool", "TopicCommand", "--bootstrap-server", self.address]
        subprocess.run([*command, verb, "--topic", topic], check=True)

    def send(self, topic: str, *values: object) -> None:
        lines = "".join(f"{it}\n" for it in values)
        subprocess.run(["kcat", "-b", self.address, "-Pt", topic], input=lines, text=True, check=True)

    def read(self, topic: str) -> list[int]:
        """A topic that does not exist yet has nothing."""
        done = subprocess.run(["kcat", "-b", self.address, "-Ceqt", topic], capture_output=True)
        return list(map(int, done.stdout.split()))


@contextlib.contextmanager
def broker(folder: Path, port: int) -> Iterator[Broker]:
    with server("kafka", folder, port, "--heap", "512m", "--set", "num.partitions=1") as address:
        yield Broker(address)


@known_issue("clients-102")
def test_a_start_at_a_time_does_not_stop_at_a_transactions_marker(tmp_path: Path) -> None:
    first_s = int(time.time()) - 4 * DAY_S
    writer = f"""job = tarn.Job("writer")
job.source("in", int, time=lambda day: ({first_s} + day * {DAY_S}) * 10**6).sink("days", timed=True)"""
    reader = f"""job = tarn.Job("reader")
job.source("days", int, start="{datetime.fromtimestamp(first_s + 2 * DAY_S, UTC):%FT%TZ}").sink("out")"""
    with broker(tmp_path, 27780) as kafka:
        kafka.manage("--create", "in")
        with launch(tmp_path, writer, kafka.flag, "--kafka-option=sink=transactional") as job:
            job.await_protection()
            kafka.send("in", 0)
            wait_for(lambda: kafka.read("days"))
            kafka.send("in", 1, 2)
            wait_for(lambda: 2 in kafka.read("days"))
        with launch(tmp_path, reader, kafka.flag, "--dir", "reader") as job:
            job.await_protection()
            wait_for(lambda: 2 in kafka.read("out"))
        expect(kafka.read("out"), [2], symptom=[1, 2])


WAITING = """
job = tarn.Job("waiting")
table = job.source("table", tuple[int, int])
job.source("in", int, start="latest").key_by(lambda _: 0).join_table(table, lambda it, _: it, name="join").sink("out")
"""


@known_issue("clients-103")
def test_an_input_that_is_created_again_while_its_source_waits_loses_nothing(tmp_path: Path) -> None:
    with broker(tmp_path, 27790) as kafka:
        kafka.manage("--create", "in")
        kafka.send("in", 0, 0)
        with launch(tmp_path, WAITING, kafka.flag) as job:
            job.await_protection()
            wait_for(lambda: any("starts at latest" in it.read_text() for it in tmp_path.glob("tarn-data/*.log")))
            kafka.manage("--delete", "in")
            kafka.manage("--create", "in")
            kafka.send("in", 1, 2, 3)
            kafka.manage("--create", "table")
            error = wait_for(lambda: job.status().get("error") or 3 in kafka.read("out"))
            if "created again" not in str(error):
                expect(kafka.read("out"), [1, 2, 3], symptom=[3])
