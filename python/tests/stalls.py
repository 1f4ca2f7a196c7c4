"""Tells what the machine did to a job from what the job did, as `stalls.rs` does for the tests of the command.

A stall is a time in which the kernel kept a thread of this process or its descendants waiting for a core, had one of
them frozen or its first thread waiting for the disk, or was as late with the watcher's own sleep or small write.
"""

import contextlib
import os
import re
import tempfile
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

LOOK_INTERVAL_S = 0.1
# A look takes some time on any machine.
NOISE_S = 0.01
# No shorter stall explains an alarm. To be evicted as slow, a worker must lose more than this between two looks.
ALARMING_S = 0.05
# How far from an alarm its stall may be.
NEAR_S = 2
ALARM = re.compile(
    r"^(\S+) .*(evicted in epoch .*(went silent|stopped (hearing|answering)|too slow)|leading from epoch (?!1$)).*",
    re.MULTILINE,
)


class Stall(NamedTuple):
    """What one look has found. It is as long as the waits of all threads together, since one may hold up the next."""

    start: float
    end: float
    longest_s: float


class Stalls:
    def __init__(self) -> None:
        self.all: list[Stall] = []
        self.booked: dict[str, int] = {}
        self.watcher = threading.Thread(target=self.watch, args=[time.time()], daemon=True)
        self.ended = threading.Event()

    def __enter__(self) -> "Stalls":
        self.watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.ended.set()

    def total_s(self) -> float:
        """For how long the job may have been held up."""
        total, counted_from = 0.0, time.time()
        for start, end, _ in self.all[::-1]:
            total += max(0, min(end, counted_from) - start)
            counted_from = min(counted_from, start)
        return total

    def explain_first_alarm(self, folder: Path) -> bool:
        """Whether the job in `folder` replaced a leader or a late worker, and first did so in a stall."""
        self.catch_up()
        logs = "".join(it.read_text() for it in folder.glob("tarn-data/coordinator-*.log"))
        if not (first := min(ALARM.finditer(logs), key=lambda it: it[1], default=None)):
            return False
        print(first[0])
        at = datetime.fromisoformat(first[1]).timestamp()
        return any(it.longest_s >= ALARMING_S and it.start - NEAR_S <= at <= it.end + NEAR_S for it in self.all[:])

    def catch_up(self) -> None:
        """Waits until all stalls so far are known. The kernel books a wait only when it is over."""
        due = time.time() + NEAR_S
        while self.watcher.is_alive() and (not self.all or self.all[-1].end < due):
            time.sleep(LOOK_INTERVAL_S)

    def watch(self, looked_at: float) -> None:
        with tempfile.TemporaryFile(buffering=0) as probe:
            while not self.ended.wait(LOOK_INTERVAL_S):
                probe.write(b".")
                os.fdatasync(probe)
                # In Python a look is slow enough to pass for a stall, so its own work is taken off.
                worked, waits = time.thread_time(), list(self.waits(str(os.getpid())))
                last, looked_at = looked_at, time.time()
                late = max(0, looked_at - last - LOOK_INTERVAL_S - NOISE_S - (time.thread_time() - worked))
                longest = max([late, *(wait for wait, gives_way in waits if not gives_way)])
                length = max(min(late + sum(wait for wait, _ in waits), looked_at - last), longest)
                self.all.append(Stall(looked_at - length, looked_at, longest))

    def waits(self, pid: str) -> Iterator[tuple[float, bool]]:
        """Each thread's wait since the last look, and whether it is one that gives way or has hardly waited."""
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError, IndexError):
                    nanos, gives_way = int(read(pid, thread, "schedstat").split()[1]), True
                    wait, self.booked[thread] = (nanos - self.booked.get(thread, nanos)) / 1e9, nanos
                    if thread == pid or wait > NOISE_S:
                        fields = read(pid, thread, "stat").rpartition(") ")[2].split()
                        wait = max(wait, LOOK_INTERVAL_S if thread == pid and fields[0] in "TD" else 0)
                        # These are its niceness and its policy.
                        gives_way = int(fields[16]) > 0 or fields[38] != "0"
                    yield wait, gives_way
                    for child in read(pid, thread, "children").split():
                        yield from self.waits(child)


def read(pid: str, thread: str, name: str) -> str:
    with open(f"/proc/{pid}/task/{thread}/{name}", "rb", buffering=0) as file:
        return file.read().decode(errors="replace")
