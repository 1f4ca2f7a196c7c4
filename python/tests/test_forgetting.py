"""A key's history is not lost to an outage, to a mistyped date in a backfill, or to an import."""

import json
import os
import signal
import time
from pathlib import Path

import duckdb
import pytest
from support import JOBS, PATIENCE_S, Launcher, wait_for
from test_backfills import backfill

JOB = JOBS / "forgetful.py"
FLAGS = ["--disk-reserve", "1MiB", "--partitions", "1"]
THEN_US = 1_700_000_000 * 10**6
YEAR_US = 365 * 86_400 * 10**6


def test_an_idle_key_is_kept_until_the_backlog_has_been_read_and_is_forgotten_then(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOB, flags=FLAGS) as job:
        pids = [it["pid"] for it in job.await_protection()["workers"]]
        job.send("payments", {"card": 1, "at_us": THEN_US}, {"card": 2, "at_us": THEN_US})
        wait_for(lambda: '"is_idle":true' in job.tarn("state", "card", "1"))
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            job.send("payments", *[{"card": 3, "at_us": THEN_US}] * 30_000, {"card": 1, "at_us": THEN_US + 1})
            time.sleep(10)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        assert job.values("out", 2) == [1, 2]
        job.await_protection()
        wait_for(lambda: '"as_of_us":null' in job.tarn("state", "card", "2"))


def history(folder: Path, *times_us: int) -> duckdb.DuckDBPyRelation:
    """What a backfill saves of three payments of card 1, and one of another card at each of the times."""
    rows = [(1, THEN_US + it * 400_000) for it in range(3)] + [(2, it) for it in times_us]
    (folder / "in.jsonl").write_text("".join(json.dumps({"card": card, "at_us": at}) + "\n" for card, at in rows))
    assert backfill(f"--input payments={folder}/in.jsonl --save {folder}/warm --no-overlap payments", JOB) is None
    return duckdb.connect().sql(f"SELECT * EXCLUDE (_exact) FROM '{folder}/warm/card/values/*.parquet'")


@pytest.mark.parametrize("times_us", [[THEN_US + YEAR_US] * 7, [THEN_US + 70 * YEAR_US] * 20])
def test_rows_with_a_mistyped_year_make_a_backfill_forget_no_key(tmp_path: Path, times_us: list[int]) -> None:
    assert history(tmp_path, *times_us).filter("key = 1").select("len(buckets)").fetchall() == [(3,)]


@pytest.mark.parametrize(
    ("heading", "complaint"),
    [
        ("name: 'n', meaning: 5", 'feature "n" has another meaning than the job\'s, which is a count'),
        ("name: 'm', meaning: NULL", 'the stage has no feature "m", but only "n"'),
        ("name: 'm', meaning: features[1].meaning", 'its feature "n" of the same meaning would start empty'),
    ],
)
def test_an_import_that_would_lose_a_feature_is_refused(tmp_path: Path, heading: str, complaint: str) -> None:
    mended = history(tmp_path).select(f"* REPLACE ([{{{heading}, unions: []}}] AS features)")
    mended.to_parquet(str(tmp_path / "mended.parquet"))
    with Launcher(tmp_path, JOB, flags=[*FLAGS, "--import", "card=mended.parquet"]) as job:
        assert job.process.wait(PATIENCE_S) != 0 and complaint in job.log.read_text()


def test_imported_buckets_may_be_in_any_order(tmp_path: Path) -> None:
    mended = history(tmp_path).select("* REPLACE (list_reverse(buckets) AS buckets)")
    mended.to_parquet(str(tmp_path / "mended.parquet"))
    with Launcher(tmp_path, JOB, flags=[*FLAGS, "--import", "card=mended.parquet"]) as job:
        job.await_protection()
        assert '"n_1s":3' in job.tarn("state", "card", "1")
        job.send("payments", {"card": 1, "at_us": THEN_US + 1_500_000})
        assert job.values("out", 1) == [2]
