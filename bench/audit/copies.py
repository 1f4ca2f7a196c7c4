"""Faults of an operator who starts a job twice, copies its folder, or changes its sink. The folder is the control store."""

import copy
import shutil
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import brokers
from rig import Stuck, until

COPY_REFUSED, RUN_REFUSED, SINK_REFUSED = "another copy of job", "another run of job", "stop"
SINKS = {"sink=idempotent": "sink=transactional", "sink=transactional": "sink=idempotent"}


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


def await_refusal(job, words=COPY_REFUSED):
    def is_refused():
        try:
            job.status()
        except Stuck as stuck:
            if words not in str(stuck):
                raise
            return True

    try:
        until(is_refused, "a refusal")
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


def start_twice(run):
    twin = copy_of(run.job)
    shutil.rmtree(twin.folder)
    for _ in range(2):
        twin.start()
        await_refusal(twin, RUN_REFUSED)


def restore_a_backup(run):
    """The backup is of a stopped job, and is tried while the job is stopped again."""
    run.job.stop_gracefully()
    backup = copy_of(run.job)
    run.job.start()
    run.catch_up()
    run.job.stop_gracefully()
    for _ in range(3):
        backup.start()
        await_refusal(backup)
    run.job.start()


def swap_sinks(job):
    job.command = [SINKS.get(word, word) for word in job.command]


def change_the_sink(run):
    """And the parallelism. The new sinks are then rolled back, with the old ones' output still just behind theirs."""
    swap_sinks(run.job)
    run.job.stop_and_start_at(next(run.parallelisms))
    run.job.settle()
    brokers.truncate_and_roll_back(run)


def change_the_sink_without_a_stop(run):
    run.job.kill(processes(run.job), number=SIGKILL)
    run.job.process.wait()
    swap_sinks(run.job)
    run.job.start()
    await_refusal(run.job, SINK_REFUSED)
    swap_sinks(run.job)
    run.job.start()


CHANGES = [change_the_sink] * 4 + [change_the_sink_without_a_stop] * 2
COPIES = [start_twice, restore_a_backup, start_an_old_copy]
COPIES += [take_over_from_a_paused_original, take_over_from_a_paused_original, take_over_and_wake_late]
COPIES += [brokers.truncate_and_roll_back, brokers.freeze_broker_and_roll_back]
