"""Faults of an operator who copies a job's folder, and runs the copy too. The folder is the job's control store."""

import copy
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import brokers
from rig import Stuck, until

REFUSAL = "another copy of job"


def processes(job):
    status = job.settle()
    return [{"pid": job.process.pid}, *status["workers"], *status["coordinators"]]


def copy_of(job):
    """A launcher that has not been started, on the other of two ports."""
    twin = copy.copy(job)
    twin.folder, twin.port = job.folder.with_name(f"copy-{time.time_ns()}"), job.port ^ 2
    renamed = {job.folder: twin.folder, f"127.0.0.1:{job.port}": f"127.0.0.1:{twin.port}"}
    twin.command = [renamed.get(word, word) for word in job.command]
    subprocess.run(["cp", "-a", job.folder, twin.folder], stderr=subprocess.DEVNULL)
    return twin


def await_refusal(job):
    def is_refused():
        try:
            job.status()
        except Stuck as stuck:
            if REFUSAL not in str(stuck):
                raise
            return True

    try:
        until(is_refused, "one of two copies to be refused")
    finally:
        job.stop()


def start_an_old_copy(run):
    """Three times beside the original, and once while that is dead."""
    everyone = processes(run.job)
    with brokers.paused(run, everyone):
        twin = copy_of(run.job)
    run.catch_up()
    time.sleep(2)
    for attempt in range(4):
        if attempt == 3:
            run.job.kill(processes(run.job), number=SIGKILL)
            run.job.process.wait()
        twin.start()
        await_refusal(twin)
    run.job.start()


def take_over_from_a_paused_original(run, seconds=0):
    """The original wakes with output in hand, so many `seconds` after the copy has begun to run."""
    original, everyone = run.job, processes(run.job)
    original.kill(everyone, number=SIGSTOP)
    try:
        run.job = copy_of(original)
        run.job.start()
        run.job.settle(tolerate=0)
        time.sleep(seconds)
    finally:
        original.kill(everyone, number=SIGCONT)
        await_refusal(original)


def take_over_and_wake_late(run): take_over_from_a_paused_original(run, seconds=3)


COPIES = [start_an_old_copy, take_over_from_a_paused_original, take_over_from_a_paused_original, take_over_and_wake_late]
COPIES += [brokers.truncate_and_roll_back, brokers.freeze_broker_and_roll_back]
