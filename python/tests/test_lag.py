"""The status says how late a job is, even if its sources have read everything."""

from pathlib import Path
from typing import Any

import pytest
from support import JOBS, Launcher, wait_for


@pytest.mark.parametrize(("source", "sink", "count"), [("questions", "answers", 1), ("work", "done", 40_000)])
def test_input_that_waits_inside_the_job_counts_as_lag(tmp_path: Path, source: str, sink: str, count: int) -> None:
    def is_late(status: Any) -> bool:
        [vertex] = [it for it in status["vertices"] if it["source"] == source]
        is_read = sum(it["offset"] for it in vertex["partitions"]) == count
        return bool(is_read and status.get("lag_ms", 0) >= 2000 and (vertex["lag"] or 0) >= count // 4)

    with Launcher(tmp_path, JOBS / "laggard.py") as job:
        job.await_protection()
        job.send(source, *range(1, count + 1))
        wait_for(lambda: is_late(job.status()))
        (tmp_path / "hurry").touch()
        assert len(job.lines(sink, count)) == count
        wait_for(lambda: job.status().get("lag_ms") == 0)
        wait_for(lambda: job.status()["latencies"]["max_us"] >= 1_500_000)
