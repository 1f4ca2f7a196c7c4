"""The records that are on their way during a stop do not pass timers that are overdue."""

from pathlib import Path

import pytest
from support import JOBS, PATIENCE_S, Launcher, wait_for

FLAGS = ["--disk-reserve", "1MiB", "--partitions", "1"]


def longest_overdue(folder: Path, shape: str, monkeypatch: pytest.MonkeyPatch) -> float:
    """Timers fall due during a stop, while it waits for a lookup."""
    monkeypatch.setenv("SHAPE", shape)
    with Launcher(folder, JOBS / "holds.py", flags=FLAGS) as job:
        job.await_protection()
        job.send("in", *range(200), 399)
        wait_for((folder / "asked").exists)
        job.tarn("stop")
        job.process.wait(PATIENCE_S)
    with Launcher(folder, JOBS / "holds.py", flags=FLAGS) as job:
        job.await_protection()
        return float(max(job.values("out", 201)))


@pytest.mark.parametrize("shape", ["answer", "frame"])
def test_a_record_comes_after_timers_that_fell_due_in_a_stop(
    tmp_path: Path, shape: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert longest_overdue(tmp_path, shape, monkeypatch) < 1
