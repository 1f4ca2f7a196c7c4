#!/usr/bin/env python3
"""Notes whenever the machine keeps a process of the sandbox waiting, so that its delays can be told from the job's.

    machine.py LOG

Twice a second it gives each process whose most delayed thread was ready to run, and had no core, for over 0.1 s.
It also times a synced write beside the stores' files."""

import os
import sys
import threading
import time
from pathlib import Path

log = open(sys.argv[1], "a", buffering=1)
tell = lambda words: print(time.strftime("%T") + f".{time.time() % 1 * 1000 // 1:03.0f} {words}", file=log)


def time_the_disk():
    probe = os.open(f"{sys.argv[1]}.probe", os.O_WRONLY | os.O_CREAT)
    while True:
        began = time.time()
        os.pwrite(probe, b"x", 0)
        os.fsync(probe)
        if (took := time.time() - began) > 0.1:
            tell(f"a synced write took {took:.2f} s")
        time.sleep(0.1)


def delays():
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        try:
            yield thread, int((thread / "schedstat").read_text().split()[1]) / 1e9
        except (OSError, IndexError):
            pass


def name(thread):
    words = (thread / "cmdline").read_text().split("\0")
    return (words[words.index("--name") + 1] if "--name" in words else Path(words[0]).name) + "/" + (thread / "comm").read_text().strip()


threading.Thread(target=time_the_disk, daemon=True).start()
before = {}
while True:
    time.sleep(0.5)
    try:
        now = dict(delays())
        waits = sorted((delay - before.get(thread, delay), thread) for thread, delay in now.items())
        worst, before = {thread.parent: (wait, thread) for wait, thread in waits if wait > 0.1}, now
        if worst:
            tell(f"load {os.getloadavg()[0]:.0f}; without a core: " + ", ".join(f"{name(thread)} {wait:.2f}" for wait, thread in worst.values()))
    except OSError:  # A process has just ended.
        pass
