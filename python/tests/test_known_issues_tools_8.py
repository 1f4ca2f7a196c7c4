"""Open bugs of upgrades, savepoints and the end of a backfill; see docs/known-issues.md."""

import json
from pathlib import Path

import duckdb
import pytest
import tarn
from known_issues import expect, known_issue, launch, no_failure, running, script, settled, stop
from support import PATIENCE_S, Launcher
from tarn.testing import JobFailed, TestRun
from test_backfills import backfill

START_US, SECOND_US, DAY_US = 1_699_999_980 * 10**6, 10**6, 86_400 * 10**6


def save_and_stop(job: Launcher, name: str = "monday") -> None:
    job.tarn("savepoint", str(job.folder / name), "--stop")
    job.process.wait(PATIENCE_S)


REMINDED = """
job = tarn.Job("reminders")
orders = job.source("orders", dict, time=lambda it: it["at_us"], lag=5).key_by(lambda _: 0)
def note(order, state, cx):
    cx.set_timer(600)
reminders = orders.process(note, on_timer=lambda state, cx: 1, state=dict).key_by(lambda it: it)
minutes, _ = reminders.window(60, lambda count, _: count + 1, initial=int, name="minute")
minutes.map(lambda it: {"start_us": it.start_us}).sink("out")
"""


@known_issue("tools-802")
def test_a_timer_by_the_clock_that_fires_after_the_last_row_is_dated_by_its_own_time(tmp_path: Path) -> None:
    (tmp_path / "orders").write_text(json.dumps({"at_us": START_US + 30 * SECOND_US}) + "\n")
    flags = f"--input orders={tmp_path}/orders --output out={tmp_path}/out --parallelism 1"
    assert backfill(flags, script(tmp_path, REMINDED)) is None
    starts = duckdb.execute(f"SELECT start_us FROM '{tmp_path}/out/*.parquet'").fetchall()
    expect(starts, [(START_US + 600 * SECOND_US,)], symptom=[(1_152_921_504_600_000_000,)])


COUNTED = """
job = tarn.Job("cards")
payments = job.source("payments", int).key_by(lambda it: it)
payments.sink("seen")
"""
ADDED_FEATURES = """
counts = payments.features({"count": tarn.Count()}, over=["30d"], name="card", while_filling="unknown")
counts.map(lambda it: it.features).sink("out")
"""


@known_issue("tools-803")
def test_a_new_stage_of_features_has_to_fill_though_its_source_is_given_a_start(tmp_path: Path) -> None:
    with launch(tmp_path, COUNTED) as job:
        job.await_protection()
        job.send("payments", 4000)
        job.lines("seen", 1)
        save_and_stop(job)
    with launch(tmp_path, COUNTED + ADDED_FEATURES, "--from", "monday", "--start-at", "latest", "--yes") as job:
        job.await_protection()
        job.send("payments", 4000)
        expect(job.values("out", 1), [{"count_30d": None}], symptom=[{"count_30d": 1}])


RULES = """
CREATE TABLE t (id BIGINT, at TIMESTAMP, WATERMARK FOR at AS at);
CREATE TABLE seen (id BIGINT); CREATE TABLE sums (n BIGINT); CREATE TABLE o (id BIGINT);
CREATE VIEW hourly AS SELECT id, sum(id) OVER (ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM t;
INSERT INTO seen SELECT id FROM t; INSERT INTO sums SELECT n FROM hourly;
"""


@known_issue("tools-804")
def test_an_insert_may_not_move_past_waiting_rows_though_its_source_is_given_a_start(tmp_path: Path) -> None:
    def start(relation: str, *flags: str) -> Launcher:
        (tmp_path / "job.sql").write_text(f"{RULES} INSERT INTO o SELECT id FROM {relation};")
        settings = ["--parallelism", "1", "--partitions", "1", "--silence", "1s", "--disk-reserve", "1MiB"]
        return Launcher(tmp_path, "job.sql", flags=[*settings, *flags], program="tarn-sql")

    with start("hourly") as job:
        job.await_protection()
        job.send("t", {"id": 1, "at": "2024-01-01 10:00:00"})
        job.lines("seen", 1)
        save_and_stop(job)
    with start("t", "--from", "monday", "--start-at", "latest", "--yes") as job:
        expect("has moved past" in (why := settled(job)) or why, True, symptom="")


def usual_sales(version: int) -> tarn.Job:
    job = tarn.Job("prices", version=version)
    for stage in ["usual", "sales"] * version:
        job.discard(stage, since=1)
    sales = job.source("sales", int, time=int, name="sales").key_by(lambda _: 0)
    minutes, _ = sales.window(60, lambda count, _: count + 1, initial=int, name="minute")
    payments = job.source("payments", int, time=int).key_by(lambda _: 0)
    joined, _ = payments.join_as_of(minutes.map(lambda it: (it.key, it.value)), lambda _, count: [count], name="usual")
    joined.sink("out")
    return job


def is_refused(run: TestRun, job: tarn.Job) -> bool:
    try:
        run.restart_as(job)
    except JobFailed:
        return True
    return False


@known_issue("tools-805")
def test_a_discarded_table_behind_a_window_is_filled_again_or_refused() -> None:
    with running(usual_sales(0)) as run:
        run.send("sales", START_US, START_US + 200 * SECOND_US)
        run.send("payments", START_US + 100 * SECOND_US, START_US + 150 * SECOND_US)
        assert run.take("out") == [[1]]
        if not is_refused(run, usual_sales(1)):
            # A test run keeps no input for a discarded source to read again.
            run.send("sales", START_US, START_US + 200 * SECOND_US)
            run.end_input()
            expect(run.take("out"), [[1]], symptom=[[None]])


MODELLED = """
job = tarn.Job("blocking")
model = job.model("own.txt", lambda path: path.read_text(), name="blocked")
job.source("cards", int).map(lambda _: [model.value]).sink("out")
"""


@known_issue("tools-807")
def test_a_job_that_has_moved_keeps_its_model_when_it_goes_back(tmp_path: Path) -> None:
    for name in "own", "set":
        (tmp_path / f"{name}.txt").write_text(name)
    with launch(tmp_path, MODELLED) as job:
        job.await_protection()
        job.tarn("savepoint", str(tmp_path / "monday"))
        job.tarn("model", "set", "blocked", str(tmp_path / "set.txt"))
        save_and_stop(job, "tuesday")
    with launch(tmp_path, MODELLED, "--dir", "moved", "--from", "tuesday") as job:
        job.await_protection()
        stop(job)
    with launch(tmp_path, MODELLED, "--dir", "moved", "--from", "monday", "--start-at", "latest", "--yes") as job:
        job.await_protection()
        job.send("cards", 4000)
        expect(job.values("out", 1), [["set"]], symptom=[["own"]])


def booked(version: int, is_sorted: bool) -> tarn.Job:
    job = tarn.Job("cards", version=version)
    payments = job.source("payments", int, time=int).key_by(lambda _: 0)
    ordered, _ = payments.sort_by_time(name="sort")
    ordered.sink("sorted")
    (ordered if is_sorted else payments).sink("ledger")
    return job


@known_issue("tools-808")
@pytest.mark.parametrize("was_sorted", [True, False])
def test_an_output_that_moves_past_a_sort_gets_each_record_once_or_is_refused(was_sorted: bool) -> None:
    with running(booked(0, was_sorted)) as run:
        run.send("payments", START_US)
        ledger = run.take("ledger")
        if not is_refused(run, booked(1, not was_sorted)):
            run.end_input()
            expect(len(ledger + run.take("ledger")), 1, symptom=0 if was_sorted else 2)


def limited(version: int) -> tarn.Job:
    job = tarn.Job("limits", version=version)
    if version:
        job.discard("limits", since=1)
    limits = job.source("limits", tuple[int, int | None, int], time=lambda it: it[2], name="limits")
    changes = limits.map(lambda it: it[:2])
    for name in ["payments", "refunds"][: 1 + version]:
        records = job.source(name, int, time=int).key_by(lambda _: 1)
        records.join_as_of(changes, lambda _, limit: [limit], name=f"check-{name}")[0].sink(f"checked-{name}")
    return job


@known_issue("tools-809")
def test_an_as_of_join_that_is_kept_survives_its_table_being_read_again() -> None:
    changes = (1, 100, START_US), (2, 200, START_US), (2, None, START_US + DAY_US), (3, 300, START_US + 5 * DAY_US)
    with running(limited(0)) as run:
        run.send("limits", *changes)
        run.send("payments", START_US + 4 * DAY_US, START_US + 5 * DAY_US)
        assert run.take("checked-payments") == [[100]]
        with no_failure(symptom="is over a day later than its lag and history allow"):
            if not is_refused(run, limited(1)):
                # A test run keeps no input for a discarded source to read again.
                run.send("limits", *changes)
                run.end_input()
                assert run.take("checked-payments") == [[100]]
