"""A source that cannot look at its partitions, or has input that waits for its turn, does not count as idle."""

import contextlib
import ctypes
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from known_issues import launch
from support import wait_for

JOB = """
job = tarn.Job("counts")
def read(name: str):
    return job.source(name, int, time=lambda it: it * 10**6, lag=0, idle_after=1, name=name).key_by(lambda _: 0)
windows, late = read("quiet").union(read("busy")).window(10, lambda n, _: n + 1, initial=int, name="count")
windows.map(lambda it: it.value).sink("out")
late.map(lambda _: "late").sink("late")
"""


@pytest.fixture
def disks(tmp_path: Path) -> Iterator[Path]:
    """A folder in which each worker has a small disk of its own."""
    mounted = []
    try:
        for number in 1, 2, 3:
            (disk := tmp_path / f"tarn-data/worker-{number}").mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256M", "tmpfs", disk], check=True)
            mounted.append(disk)
        yield tmp_path / "tarn-data"
    finally:
        for disk in mounted:
            subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.skipif(os.geteuid() != 0 or os.environ.get("SKIP_CLUSTER") == "1", reason="it mounts file systems")
def test_a_partition_that_wakes_while_its_disk_is_full_is_waited_for(tmp_path: Path, disks: Path) -> None:
    start = 1_700_000_000
    with launch(tmp_path, JOB, "--tolerate", "0") as job:
        wait_for(lambda: job.status().get("state") == "running")
        job.send("busy", start, start + 10)
        assert job.values("out", 1) == [1], "the quiet source is idle"
        [name] = [it["name"] for it in job.status()["workers"] if [t["stages"] for t in it["tasks"]] == [["quiet"]]]
        filler = disks / name / "filler"
        assert filler.parent.is_mount()
        with filler.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler.parent).free - (16 << 20))
        wait_for(lambda: any("disk" in it for it in job.status()["warnings"]))
        job.send("quiet", start + 11)
        job.send("busy", start + 20)
        # Time for the window to close, if it were going to.
        time.sleep(3)
        filler.unlink()
        assert job.values("out", 2) == [1, 2]


@contextlib.contextmanager
def stopped_thread(pid: int, name: str) -> Iterator[None]:
    """Keeps a process's first thread of that name from running, while its others go on."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    threads = Path(f"/proc/{pid}/task").iterdir()
    thread = min(int(it.name) for it in threads if (it / "comm").read_text().strip() == name)
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(seize, thread, None, None) == 0 and ptrace(interrupt, thread, None, None) == 0
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        ptrace(detach, thread, None, None)


@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
def test_a_record_is_not_late_because_its_idle_partition_had_yet_to_fetch_it(tmp_path: Path) -> None:
    start = 1_700_000_000
    with launch(tmp_path, JOB, "--tolerate", "0") as job:
        wait_for(lambda: job.status().get("state") == "running")
        job.send("busy", start, start + 10)
        assert job.values("out", 1) == [1], "the quiet source is idle"
        [pid] = [it["pid"] for it in job.status()["workers"] if [t["stages"] for t in it["tasks"]] == [["quiet"]]]
        with stopped_thread(pid, "tarn:stores"):
            job.send("quiet", start + 11)
            job.send("busy", start + 20)
            # Time for the window to close, if it were going to.
            time.sleep(0.5)
        assert job.values("out", 2) == [1, 2]


CROWDED = """
import functools, os, time
job = tarn.Job("counts")
def read(name: str):
    return job.source(name, int, time=lambda it: it * 10**6, lag=0, idle_after=0.2, name=name).key_by(lambda _: 0)
both = functools.reduce(lambda all, number: all.union(read(f"quiet-{number}")), range(6), read("busy"))
windows, late = both.window(10, lambda n, _: n + 1, initial=int, name="count")
windows.map(lambda it: it.value).sink("out")
late.map(lambda _: "late").sink("late")

def begin(pid, state: None, cx):
    if pid == os.getpid():
        cx.set_timer(0)

def dawdle(state, cx):
    time.sleep(0.1)
    print(f"{cx.key} has had a turn", flush=True)
    cx.set_timer(0)

pids = job.source("slow", int)
for number in range(48):
    name = f"slow-{number:02}"
    pids.key_by(functools.partial(lambda name, _: name, name)).process(begin, on_timer=dawdle, name=name).sink("none")
"""


def test_a_source_that_waits_behind_slow_stages_is_idle_only_while_it_has_nothing_unread(tmp_path: Path) -> None:
    start = 1_700_000_000

    def turns(stage: str) -> int:
        logs = tmp_path.glob("tarn-data/worker-*.log")
        return sum(log.read_text().count(f"{stage} has had a turn") for log in logs)

    def await_turn(stage: str) -> None:
        before = turns(stage)
        wait_for(lambda: turns(stage) > before)

    with launch(tmp_path, CROWDED, "--tolerate", "0") as job:
        wait_for(lambda: job.status().get("state") == "running")
        stages = {it["pid"]: {task["stages"][0] for task in it["tasks"]} for it in job.status()["workers"]}
        apart = [(pid, name) for pid, own in stages.items() for name in own if not own & {"busy", "count"}]
        pid, quiet = min(it for it in apart if it[1].startswith("quiet"))
        slow = sorted(it for it in stages[pid] if it.startswith("slow-"))
        job.send("slow", pid)
        job.send("busy", start)
        for number in (1, 2):
            await_turn(slow[0])
            job.send(quiet, start + 10 * number - 1)
            # Its worker has rounds in which to see the record, but the source's turn comes only after all slow stages'.
            for _ in range(3):
                await_turn("")
            job.send("busy", start + 10 * number)
            assert job.values("out", number) == [2] * number
