"""Open bugs of step budgets and of imports that follow a failed one; see docs/known-issues.md."""

from collections import Counter
from pathlib import Path

import pandas as pd
import pytest
from known_issues import expect, known_issue, launch, settled, stop
from support import wait_for
from test_sources_read_again import COUNTS, FLAWED, save_and_stop

SLOW = """
import time

def score(_: str, __: None, cx: tarn.Context) -> int:
    time.sleep(0.02)
    return cx.now_us()

job = tarn.Job("scores")
job.source("in", tarn.Text()).key_by(lambda _: 0).process(score).sink("out")
"""


@known_issue("heirs-801")
def test_a_large_record_does_not_lengthen_the_next_step_of_a_slow_stage(tmp_path: Path) -> None:
    """The records of one step have one reading of the clock."""
    texts = ["x" * (20_000 if it % 60 == 20 else 10) for it in range(320)]
    with launch(tmp_path, SLOW) as job:
        job.await_protection()
        job.send("in", *texts)
        clocks: list[int] = []
        while len(clocks) < len(texts):
            clocks = job.values("out", len(clocks) + 1)
            expect("long" if max(Counter(clocks).values()) > 40 else "short", "short", symptom="long")


@known_issue("heirs-802")
@pytest.mark.parametrize("flags", ["--import=count=counts.parquet", "--from=june --start-at=earliest"])
def test_after_a_failed_import_reading_input_again_needs_consent(tmp_path: Path, flags: str) -> None:
    pd.DataFrame({"key": ["a"], "count": [100]}).to_parquet(tmp_path / "counts.parquet")
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        save_and_stop(job, "june")
    with launch(tmp_path, FLAWED, "--from=june", "--yes") as job:
        assert "cuont" in settled(job)
    with launch(tmp_path, COUNTS, *flags.split()) as job:
        why = settled(job)
        expect("asked" if "REPEATED" in why else why or len(job.values("out", 2)), "asked", symptom=2)


@known_issue("heirs-803")
def test_going_back_does_not_start_a_source_where_a_failed_import_would_have(tmp_path: Path) -> None:
    refunds = '\njob.source("refunds", tarn.Text()).sink("paid", tarn.Text())'
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        job.tarn("savepoint", str(tmp_path / "sunday"))
        save_and_stop(job, "monday")
    with launch(tmp_path, FLAWED + refunds, "--from=monday", "--start-at=refunds=earliest", "--yes") as job:
        assert "cuont" in settled(job)
        job.send("refunds", "skipped")
    with launch(tmp_path, COUNTS + refunds, "--from=monday", "--start-at=refunds=latest", "--yes") as job:
        assert settled(job) == ""
        stop(job)
    with launch(tmp_path, COUNTS + refunds, "--from=sunday", "--yes") as job:
        assert settled(job) == ""
        # The stream has one partition, so they are paid in order.
        job.send("refunds", "last")
        paid = wait_for(lambda: it if "last" in (it := job.values("paid", 1)) else None)
        expect(paid, ["last"], symptom=["skipped", "last"])
