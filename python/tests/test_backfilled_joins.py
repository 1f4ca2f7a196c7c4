"""In a backfill a record meets the row of its own time, or else the backfill is refused."""

import json
import subprocess
import sys
from pathlib import Path

import duckdb
import pytest
from known_issues import expect, known_issue, script
from support import PROGRAMS

START_US, MINUTE_US = 1_700_000_000_000_000, 60_000_000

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
def wait_by_clock(payment, _: None, cx: tarn.Context):
    if payment.number == 2:
        cx.set_timer(1)
def pass_and_clean_up(payment, _: None, cx: tarn.Context):
    cx.set_event_timer_at(payment.at_us)
    return payment
async def service(number: int) -> int:
    return number
def ask():
    return payments.lookup(service, ask=lambda it: it.number, finish=lambda it, _: it, read_only=True, name="ask")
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
    "service": "join(ask())",
    "some sorted": "join(sort().filter(lambda _: False).union(payments))",
}
LEFT_JOINED = """
labels = payments.left_interval_join(payments.filter(lambda _: True), before=0, after=0, name="label")[0]
labels = labels.map(lambda it: it.left)
"""
COUNTED = """
counts = {}.features(dict(n=tarn.Count()), over=["1h"], name="count")
counts.filter(lambda it: it.record.number == 2).map(lambda it: dict(row=it.features["n_1h"])).sink("rows")
"""


def row_that_was_met(folder: Path, code: str, *more: str) -> int | str:
    """There are ten limits and ten payments, each just after the limit of its number. Payment 2 is joined.

    Gives the number of the limit that it met, or why the backfill was refused.
    """
    rows = [{"at_us": START_US + it * MINUTE_US, "number": it} for it in range(10)]
    files = {"limits": [it | {"key": 0} for it in rows], "payments": [it | {"at_us": it["at_us"] + 1} for it in rows]}
    flags = ["--parallelism=1", "--output=out=out", "--output=rows=rows", *more]
    for name, lines in files.items():
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
        flags.append(f"--input={name}={name}.jsonl")
    program = script(folder, JOINED + code)
    command = [f"{PROGRAMS}/tarn", "backfill", *flags, "--", sys.executable, str(program)]
    if (done := subprocess.run(command, cwd=folder, capture_output=True, text=True)).returncode:
        return done.stderr
    [(row,)] = duckdb.execute(f"FROM '{folder}/rows/*.parquet'").fetchall()
    return int(row)


@pytest.mark.parametrize(
    "code",
    [
        "join(payments)",
        "join(sort())",
        "join(payments, own_table())",
        "join(payments.process(wait_by_clock, on_timer=lambda _: Row(0, 2)))",
        "join(payments.process(pass_and_clean_up, on_timer=lambda _: None))",
    ],
)
def test_a_backfill_meets_the_row_of_the_records_time(tmp_path: Path, code: str) -> None:
    assert row_that_was_met(tmp_path, code) == 2


def test_a_stub_makes_no_record_wait(tmp_path: Path) -> None:
    assert row_that_was_met(tmp_path, WAITS["service"], "--stub=ask=0") == 2


@pytest.mark.parametrize("wait", WAITS)
def test_a_join_of_records_that_have_waited_is_refused_unless_it_may_be_inexact(tmp_path: Path, wait: str) -> None:
    table = "payments" if wait == "own table" else "limits"
    assert f"--inexact-join {table}" in str(row_that_was_met(tmp_path, WAITS[wait]))
    assert row_that_was_met(tmp_path, WAITS[wait], f"--inexact-join={table}") in range(-1, 10)


def test_a_join_of_a_left_joins_results_is_refused_unless_they_are_sorted(tmp_path: Path) -> None:
    assert "some for longer than others" in str(row_that_was_met(tmp_path, LEFT_JOINED + "join(labels)"))
    assert row_that_was_met(tmp_path, LEFT_JOINED + "join(labels.sort_by_time(name='sort')[0])") == 2


@pytest.mark.parametrize(
    ("records", "flags"),
    [
        ("ask()", []),
        ("ask().key_by(lambda _: 1)", ["--stub=ask=0"]),
        ("ask().key_by(lambda _: 1).sort_by_time(name='sort')[0]", []),
        ("ask().sort_by_time(name='sort')[0].key_by(lambda _: 1)", []),
    ],
)
def test_features_may_follow_a_lookup_that_keeps_their_order(tmp_path: Path, records: str, flags: list[str]) -> None:
    assert row_that_was_met(tmp_path, COUNTED.format(records), *flags) == 3


def test_features_of_another_key_behind_a_real_service_are_refused(tmp_path: Path) -> None:
    assert "Give --stub ask=JSON" in str(row_that_was_met(tmp_path, COUNTED.format("ask().key_by(lambda _: 1)")))


CLOCKED = """
def minutes(payment, _: None, cx: tarn.Context):
    if payment.number == 2:
        return dict(row=(cx.now_us() - payment.at_us) // 60_000_000)
payments.sink("out")
payments = job.source("prompt", Row, time="at_us", lag=60).key_by(lambda _: 0)
ask().key_by(lambda _: 1).sort_by_time(name="sort")[0].process(minutes).sink("rows")
"""


def test_the_clock_behind_a_sort_shows_the_records_time_plus_the_lag(tmp_path: Path) -> None:
    assert row_that_was_met(tmp_path, CLOCKED, "--input=prompt=payments.jsonl", "--stub=ask=0") == 1


@known_issue("the clock behind a service")
def test_it_does_behind_a_real_service_too(tmp_path: Path) -> None:
    expect(row_that_was_met(tmp_path, CLOCKED, "--input=prompt=payments.jsonl"), 1, symptom=7)


def test_records_with_no_times_do_not_meet_a_table_whose_source_has_them(tmp_path: Path) -> None:
    code = 'payments.sink("out")\njoin(job.source("notes", Row))'
    assert "Give --time notes=COLUMN" in str(row_that_was_met(tmp_path, code, "--input=notes=payments.jsonl"))


@pytest.mark.parametrize("wait", WAITS)
def test_a_join_as_of_meets_the_row_of_the_records_time_whatever_has_waited(tmp_path: Path, wait: str) -> None:
    assert row_that_was_met(tmp_path, AS_OF + WAITS[wait]) == 2
