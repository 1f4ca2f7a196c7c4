"""Open bugs in which a backlog gives other answers or figures than the live job; see docs/known-issues.md.

A `TestRun` merges no backlog, so these need real processes.
"""

import contextlib
import json
import time
from collections.abc import Iterator
from pathlib import Path

from known_issues import expect, known_issue, launch, script
from support import Launcher, wait_for

START_US, MINUTE_US = 1_700_000_000_000_000, 60_000_000

UNREAD = """
job = tarn.Job("behind", version=VERSION)
for stream in ("payments", "limits"):
    job.source(stream, tarn.Raw(), name=f"old-{stream}").filter(lambda _: False, name=f"no-{stream}").sink("out")
"""


@contextlib.contextmanager
def catching_up(folder: Path, code: str, *messages: tuple[str, object]) -> Iterator[Launcher]:
    """An upgrade adds `code`, whose sources find the messages as a backlog."""
    with launch(folder, UNREAD.replace("VERSION", "0"), "--partitions", "1") as job:
        job.await_protection()
        for stream, value in messages:
            job.tarn("send", stream, input=json.dumps({"key": "7", "value": value}))
        # Input is a backlog once it has waited for a second.
        time.sleep(1)
        (folder / "next").mkdir()
        program = script(folder / "next", UNREAD.replace("VERSION", "1") + code)
        job.tarn("upgrade", "--dir", str(folder / "tarn-data"), "--", "python", str(program))
        yield job


LOOKED_UP = f"""
import asyncio, os, pathlib
async def service(at_us: int) -> int:
    while at_us == {START_US} and not os.path.exists("answer"):
        await asyncio.sleep(0.01)
    pathlib.Path("answer").touch()
    return at_us
payments = job.source("payments", int, time=int).key_by(lambda it: it)
answered = payments.lookup(service, ask=int, finish=lambda it, _: it, read_only=True, timeout=600)
counted = answered.key_by(lambda _: 0).features(dict(n=tarn.Count()), over=["1d"], time=int, name="count")
counted.map(lambda it: [it.record, it.features["n_1d"]]).sink("out")
"""


def test_features_after_a_lookup_count_a_backlogs_earlier_record_whose_answer_came_later(tmp_path: Path) -> None:
    with catching_up(tmp_path, LOOKED_UP, ("payments", START_US), ("payments", START_US + MINUTE_US)) as job:
        assert [count for _, count in sorted(job.values("out", 2))] == [1, 2]


LIMITED = """
limits = job.source("limits", tarn.Changelog(int, int))
job.source("payments", int).key_by(lambda _: 7).join_table(limits, lambda _, it: [it], name="join").sink("out")
"""


@known_issue("tables in a catch-up")
def test_a_backlog_is_joined_with_a_table_as_it_was(tmp_path: Path) -> None:
    with catching_up(tmp_path, LIMITED, ("limits", 100), ("payments", 1), ("limits", 200)) as job:
        expect(job.values("out", 1), [[100]], symptom=[[200]])


HELD_BACK = """
import asyncio, os, sys, time
while "worker" in sys.argv and not os.path.exists("start"):
    time.sleep(0.01)
async def service(_: int) -> None:
    await asyncio.sleep(600)
job = tarn.Job("behind")
payments = job.source("payments", int).key_by(lambda it: it)
payments.lookup(service, ask=int, finish=lambda it, _: it, read_only=True, timeout=600).sink("out")
"""


@known_issue("lag after a start")
def test_the_lag_includes_the_time_that_input_has_waited_for_the_jobs_first_start(tmp_path: Path) -> None:
    def counts_from() -> str:
        asked_at, lag_s, answered_at = time.monotonic(), job.status().get("lag_ms", 0) / 1000, time.monotonic()
        # A job's clock is that of its machines to within a second.
        if lag_s <= answered_at - started_at + 1:
            return "the start" if lag_s else ""
        return "its arrival" if lag_s >= asked_at - sent_by - 1 else "neither"

    with launch(tmp_path, HELD_BACK) as job:
        wait_for(job.status)
        job.send("payments", 1)
        sent_by = time.monotonic()
        time.sleep(3)
        started_at = time.monotonic()
        (tmp_path / "start").touch()
        expect(wait_for(counts_from), "its arrival", symptom="the start")
