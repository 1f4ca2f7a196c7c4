"""Open bugs in which a backlog or a backfill gives other answers than the live job; see docs/known-issues.md.

A `TestRun` merges no backlog, so these need real processes.
"""

import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pytest
from known_issues import expect, known_issue, launch, script
from support import PROGRAMS, Launcher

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


JOINED = """
job = tarn.Job("limits")
class Row(tarn.Record):
    at_us: int
    number: int
limits = job.source("limits", tarn.Changelog(int, Row), time=lambda it: it[1].at_us)
limits.filter(lambda _: False).sink("out")
payments = job.source("payments", Row, time="at_us", lag=600).key_by(lambda _: 0)
def join(stream, table=limits):
    joined = stream.filter(lambda it: it.number == 2).key_by(lambda _: 0)
    joined.join_table(table, lambda _, row: {"row": row.number if row else -1}, name="join").sink("rows")
def wait(payment, _: None, cx: tarn.Context):
    if payment.number == 2:
        cx.set_event_timer_at(payment.at_us)
def own_table():
    return payments.filter(lambda it: it.number in (1, 8)).map(lambda it: (0, Row(it.at_us, it.number + 1)))
def sort():
    return payments.sort_by_time(name="sort")[0]
"""
AS_OF = """
def join(stream, table=limits):
    joined = stream.filter(lambda it: it.number == 2).key_by(lambda _: 0)
    joined.join_as_of(table, lambda _, row: {"row": row.number if row else -1}, name="join")[0].sink("rows")
"""
WAITS = {
    "timer": "join(payments.process(wait, on_timer=lambda _: Row(0, 2)))",
    "reorder": "join(payments.reorder(lambda it: 9 - it.number, first=0, name='backwards'))",
    "own table": "join(sort(), own_table())",
}


def row_that_was_met(folder: Path, code: str) -> int:
    """There are ten limits and ten payments, each just after the limit of its number. Payment 2 is joined."""
    rows = [{"at_us": START_US + it * MINUTE_US, "number": it} for it in range(10)]
    files = {"limits": [it | {"key": 0} for it in rows], "payments": [it | {"at_us": it["at_us"] + 1} for it in rows]}
    flags = ["--parallelism=1", "--output=out=out", "--output=rows=rows"]
    for name, lines in files.items():
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
        flags.append(f"--input={name}={name}.jsonl")
    program = script(folder, JOINED + code)
    subprocess.run([PROGRAMS / "tarn", "backfill", *flags, "--", sys.executable, program], cwd=folder, check=True)
    [(row,)] = duckdb.execute(f"FROM '{folder}/rows/*.parquet'").fetchall()
    return int(row)


@pytest.mark.parametrize("code", ["join(payments)", "join(sort())", "join(payments, own_table())"])
def test_otherwise_a_backfill_meets_the_row_of_the_records_time(tmp_path: Path, code: str) -> None:
    assert row_that_was_met(tmp_path, code) == 2


@known_issue("a table's future")
@pytest.mark.parametrize("wait", WAITS)
def test_what_has_waited_in_a_backfill_meets_no_later_row(tmp_path: Path, wait: str) -> None:
    expect(row_that_was_met(tmp_path, WAITS[wait]), 2, symptom=9)


@pytest.mark.parametrize("code", [*WAITS.values(), "join(sort().filter(lambda _: False).union(payments))"])
def test_a_join_as_of_meets_the_row_of_the_records_time_whatever_has_waited(tmp_path: Path, code: str) -> None:
    assert row_that_was_met(tmp_path, AS_OF + code) == 2


@known_issue("a table's future")
def test_what_has_not_waited_in_a_backfill_meets_no_older_row(tmp_path: Path) -> None:
    expect(row_that_was_met(tmp_path, "join(sort().filter(lambda _: False).union(payments))"), 2, symptom=-1)
