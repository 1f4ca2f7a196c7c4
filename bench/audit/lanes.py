"""Runs parts side by side, each in a process of its own, on cores of its own."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

PORTS_FOR_A_PART = 40


def run_in_lanes(parts, lane_count, options):
    """Shares out this process's cores, and returns the parts that failed."""
    cores, free_lanes = sorted(os.sched_getaffinity(0)), SimpleQueue()
    for lane in range(lane_count):
        free_lanes.put(cores[lane * len(cores) // lane_count : (lane + 1) * len(cores) // lane_count])

    def fails(index, part):
        lane, began = free_lanes.get(), time.time()
        command = ["taskset", "-c", ",".join(map(str, lane)), sys.executable, sys.argv[0], part]
        command += ["--port", str(options.port + index * PORTS_FOR_A_PART), "--servers", str(options.servers)]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        free_lanes.put(lane)
        print(f"{result.stdout}{part} took {time.time() - began:.0f} s on {len(lane)} cores\n", flush=True)
        return result.returncode != 0

    with ThreadPoolExecutor(lane_count) as threads:
        return [part for part, failed in zip(parts, threads.map(fails, range(len(parts)), parts)) if failed]
