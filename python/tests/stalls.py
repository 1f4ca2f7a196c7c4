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
from datetime import datetime
from pathlib import Path

LOOK_INTERVAL_S = 0.1
# A look takes some time on any machine.
NOISE_S = 0.02
# No shorter stall explains an alarm. To be evicted as slow, a worker must lose more than this between two looks.
ALARMING_S = 0.05
# How far from an alarm its stall may be. The kernel books a wait only when it is over.
NEAR_S = 2
ALARM = re.compile(
    r"^(\S+) .*(evicted in epoch .*(went silent|stopped hearing|stopped answering|too slow)|leading from epoch (?!1$)).*",
    re.MULTILINE,
)


class Stalls:
    def __init__(self) -> None:
        self.spans: list[tuple[float, float]] = []
        self.waits: dict[str, int] = {}
        self.ended = threading.Event()

    def __enter__(self) -> "Stalls":
        threading.Thread(target=self.watch, args=[time.time()], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.ended.set()

    def total_s(self) -> float:
        """For how long anything has been stalled."""
        total, counted_from = 0.0, time.time()
        for start, end in self.spans[::-1]:
            total += max(0, min(end, counted_from) - start)
            counted_from = min(counted_from, start)
        return total

    def explain_first_alarm(self, folder: Path) -> bool:
        """Whether the job in `folder` replaced a leader or a late worker, and first did so in a stall."""
        time.sleep(NEAR_S)
        logs = "".join(it.read_text() for it in folder.glob("tarn-data/coordinator-*.log"))
        if not (first := min(ALARM.finditer(logs), key=lambda it: it[1], default=None)):
            return False
        print(first[0])
        at = datetime.fromisoformat(first[1]).timestamp()
        return any(end - start >= ALARMING_S and start - NEAR_S <= at <= end + NEAR_S for start, end in self.spans[:])

    def watch(self, looked_at: float) -> None:
        with tempfile.TemporaryFile(buffering=0) as probe:
            while not self.ended.wait(LOOK_INTERVAL_S):
                probe.write(b".")
                os.fdatasync(probe)
                # In Python a look is slow enough to pass for a stall, so its own work is taken off.
                worked, wait = time.thread_time(), self.longest_wait_s(str(os.getpid()))
                last, looked_at = looked_at, time.time()
                length = max(wait, looked_at - last - LOOK_INTERVAL_S - (time.thread_time() - worked))
                if length > NOISE_S:
                    self.spans.append((looked_at - length, looked_at))

    def longest_wait_s(self, pid: str) -> float:
        longest, threads = 0.0, []
        with contextlib.suppress(OSError):
            threads = os.listdir(f"/proc/{pid}/task")
        for thread in threads:
            with contextlib.suppress(OSError, IndexError):
                nanos = int(read(pid, thread, "schedstat").split()[1])
                wait, self.waits[thread] = (nanos - self.waits.get(thread, nanos)) / 1e9, nanos
                if thread == pid or wait > max(longest, NOISE_S):
                    fields = read(pid, thread, "stat").rpartition(") ")[2].split()
                    # A thread that gives way, by its niceness or its policy, has chosen to wait.
                    if int(fields[16]) <= 0 and fields[38] == "0":
                        longest = max(longest, wait, LOOK_INTERVAL_S if thread == pid and fields[0] in "TD" else 0)
                longest = max([longest, *map(self.longest_wait_s, read(pid, thread, "children").split())])
        return longest


def read(pid: str, thread: str, name: str) -> str:
    with open(f"/proc/{pid}/task/{thread}/{name}", "rb", buffering=0) as file:
        return file.read().decode(errors="replace")
