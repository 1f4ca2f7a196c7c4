"""The records that are on their way during a stop do not pass timers that are overdue."""

from pathlib import Path

import pytest
from known_issues import launch, stop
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


@pytest.mark.parametrize("shape", ["answer", "frame", "timer-first"])
def test_a_record_comes_after_timers_that_fell_due_in_a_stop(
    tmp_path: Path, shape: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert longest_overdue(tmp_path, shape, monkeypatch) < 1


OVERLOADED = """
import time
job = tarn.Job("overloaded")

class Beat(tarn.State):
    due_us: int = 0

def see(number, state: Beat, cx):
    if number < 20:
        state.due_us = cx.now_us() + 500_000
        cx.set_timer_at(state.due_us)
    return {"passed": number} if state.due_us <= cx.now_us() else None

def beat(state: Beat, cx):
    time.sleep(0.003)
    state.due_us += 50_000
    cx.set_timer_at(state.due_us)
    return {"is_behind": True} if cx.now_us() - state.due_us > 100_000 else None

job.source("in", int).key_by(lambda number: number % 20).process(see, on_timer=beat).sink("out")
"""


def test_a_task_whose_timers_cannot_keep_up_stops_and_no_record_passes_them(tmp_path: Path) -> None:
    with launch(tmp_path, OVERLOADED, "--tolerate", "0") as job:
        wait_for(lambda: job.status().get("state") == "running")
        job.send("in", *range(20))
        job.values("out", 1)
        job.send("in", *range(20, 50_000))
        stop(job)
    with launch(tmp_path, OVERLOADED, "--tolerate", "0") as job:
        wait_for(lambda: job.status().get("state") == "running")
        assert [it for it in job.values("out", 1) if "is_behind" not in it] == []
