"""Cases in which a live run, a catch-up and a backfill must give one answer."""

import asyncio
import json
from pathlib import Path

import duckdb
import tarn
from known_issues import running, script
from support import Launcher, wait_for
from test_backfills import backfill

START_US, SECOND_US = 1_700_000_000 * 10**6, 10**6

WINDOWED = """
import os, sys, time
while "worker" in sys.argv and not os.path.exists("start"):
    time.sleep(0.01)
job = tarn.Job("stamps")
payments = job.source("payments", int, time=int).key_by(lambda _: 0)
minutes, _ = payments.window(60, lambda count, _: count + 1, initial=int, name="minute")
minutes.map(lambda it: it.value).sink("out")
"""


def test_a_backlog_moves_the_watermark_though_its_timestamps_are_older_than_its_times(tmp_path: Path) -> None:
    def outcome() -> str:
        if any("far ahead of the clock" in it for it in job.status().get("warnings", [])):
            return "its times are in the future"
        return "a window has closed" if job.tarn("tail", "out", "--no-follow") else ""

    flags = ["--disk-reserve", "1MiB", "--silence", "20s", "--parallelism", "1", "--tolerate", "0", "--partitions", "1"]
    with Launcher(tmp_path, script(tmp_path, WINDOWED), flags=flags, workers=1) as job:
        wait_for(job.status)
        stamp_ms = (START_US - 7200 * SECOND_US) // 1000
        lines = (json.dumps({"value": START_US + it * SECOND_US, "timestamp_ms": stamp_ms}) for it in (0, 600))
        job.tarn("send", "payments", input="\n".join(lines))
        (tmp_path / "start").touch()
        wait_for(lambda: job.status().get("state") == "running")
        assert wait_for(outcome) == "a window has closed"


JOINED_TWICE = """
job = tarn.Job("twice")
limits = job.source("limits", tarn.Changelog(int, int), time=lambda it: it[1], lag=60)
payments = job.source("payments", dict, time="at_us", lag=60).key_by(lambda _: 1)
ordered, _ = payments.join_table(limits, lambda it, _: it, name="first").sort_by_time(name="sort")
ordered.join_table(limits, lambda it, limit_us: {"ahead_us": limit_us - it["at_us"]}, name="second").sink("out")
"""


def test_a_backfill_that_joins_a_table_before_a_sort_does_not_meet_its_future_after_it(tmp_path: Path) -> None:
    limits = [{"key": 1, "value": START_US + it * SECOND_US} for it in (0, 20)]
    for stream, rows in {"limits": limits, "payments": [{"at_us": START_US + 10 * SECOND_US}]}.items():
        (tmp_path / stream).write_text("".join(json.dumps(it) + "\n" for it in rows))
    flags = f"--input limits={tmp_path}/limits --input payments={tmp_path}/payments --output out={tmp_path}/out"
    assert "join_as_of" in str(backfill(f"{flags} --parallelism 1", script(tmp_path, JOINED_TWICE)))


async def never(_: int) -> None:
    await asyncio.Event().wait()


def beside_a_lookup() -> tarn.Job:
    job = tarn.Job("beside")
    ordered, _ = job.source("payments", int, time=int).key_by(lambda _: 0).sort_by_time(name="sort")
    ordered.sink("sorted")
    ordered.lookup(never, ask=int, finish=lambda it, _: it, read_only=True, timeout=600, name="ask").sink("asked")
    counted = ordered.key_by(lambda _: 1).features({"n": tarn.Count()}, over=["1h"], name="count")
    counted.map(lambda it: it.record).sink("counted")
    return job


def test_features_behind_a_sort_do_not_wait_for_a_lookup_on_another_branch() -> None:
    with running(beside_a_lookup()) as run:
        run.send("payments", START_US)
        run.step()
        run.send("payments", START_US + SECOND_US)
        assert run.take("sorted") == [START_US]
        assert run.take("counted") == [START_US]


def test_the_branches_of_a_left_join_can_write_one_stream_though_only_one_has_features() -> None:
    job = tarn.Job("labels")
    payments, chargebacks = (job.source(it, int, time=int).key_by(lambda _: 0) for it in ("payments", "chargebacks"))
    joined, _ = payments.left_interval_join(chargebacks, before=0, after=60, name="label")
    scored = joined.filter(lambda it: it.left % 2 == 0).features({"n": tarn.Count()}, over=["1d"], name="count")
    scored.map(lambda it: it.record.left).sink("out")
    joined.filter(lambda it: it.left % 2 == 1).map(lambda it: it.left).sink("out")
    with running(job) as run:
        run.send("payments", START_US, START_US + 1)
        run.step()
        run.end_input()
        assert run.take("out") == [START_US, START_US + 1]


REMINDED = """
job = tarn.Job("reminders")
def note(_: dict, state: None, cx: tarn.Context) -> None:
    cx.set_timer(600)
def remind(state: None, cx: tarn.Context) -> int:
    return cx.key
orders = job.source("orders", dict, time="at_us", lag=5).key_by(lambda it: it["id"])
reminders = orders.process(note, on_timer=remind, name="remind").key_by(lambda _: 0)
minutes, late = reminders.window(60, lambda count, _: count + 1, initial=int, name="minute")
minutes.map(lambda it: {"count": it.value}).sink("out")
"""


def test_what_a_timer_by_the_clock_gives_is_not_late_in_a_backfill(tmp_path: Path) -> None:
    # A minute begins at the first, and ends between the timers of the second and the third.
    orders = ({"id": it, "at_us": START_US + (40 + it) * SECOND_US} for it in (0, 1, 100, 2000))
    (tmp_path / "orders").write_text("".join(json.dumps(it) + "\n" for it in orders))
    flags = f"--input orders={tmp_path}/orders --output out={tmp_path}/out --parallelism 1"
    assert backfill(flags, script(tmp_path, REMINDED)) is None
    counted = duckdb.execute(f"SELECT sum(count) FROM '{tmp_path}/out/*.parquet'").fetchall()
    assert counted == [(4,)]
