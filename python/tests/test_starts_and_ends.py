"""Starts from a savepoint at another place, and the end of a backfill."""

import json
from pathlib import Path

import duckdb
from known_issues import launch, script, settled, stop
from support import PATIENCE_S, Launcher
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


def test_a_timer_by_the_clock_that_fires_after_the_last_row_is_dated_by_its_own_time(tmp_path: Path) -> None:
    (tmp_path / "orders").write_text(json.dumps({"at_us": START_US + 30 * SECOND_US}) + "\n")
    flags = f"--input orders={tmp_path}/orders --output out={tmp_path}/out --parallelism 1"
    assert backfill(flags, script(tmp_path, REMINDED)) is None
    starts = duckdb.execute(f"SELECT start_us FROM '{tmp_path}/out/*.parquet'").fetchall()
    assert starts == [(START_US + 600 * SECOND_US,)]


COUNTED = """
job = tarn.Job("cards")
payments = job.source("payments", int).key_by(lambda it: it)
payments.sink("seen")
"""
ADDED_FEATURES = """
counts = payments.features({"count": tarn.Count()}, over=["30d"], name="card", while_filling="unknown")
counts.map(lambda it: it.features).sink("out")
"""


def test_a_new_stage_of_features_has_to_fill_though_its_source_is_given_a_start(tmp_path: Path) -> None:
    with launch(tmp_path, COUNTED) as job:
        job.await_protection()
        job.send("payments", 4000)
        job.lines("seen", 1)
        save_and_stop(job)
    with launch(tmp_path, COUNTED + ADDED_FEATURES, "--from", "monday", "--start-at", "latest", "--yes") as job:
        job.await_protection()
        job.send("payments", 4000)
        assert job.values("out", 1) == [{"count_30d": None}]


RULES = """
CREATE TABLE t (id BIGINT, at TIMESTAMP, WATERMARK FOR at AS at);
CREATE TABLE seen (id BIGINT); CREATE TABLE sums (n BIGINT); CREATE TABLE o (id BIGINT);
CREATE VIEW hourly AS SELECT id, sum(id) OVER (ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM t;
INSERT INTO seen SELECT id FROM t; INSERT INTO sums SELECT n FROM hourly;
"""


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
        assert "has moved past" in settled(job)


MODELLED = """
job = tarn.Job("blocking")
model = job.model("own.txt", lambda path: path.read_text(), name="blocked")
job.source("cards", int).map(lambda _: [model.value]).sink("out")
"""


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
        assert job.values("out", 1) == [["set"]]
