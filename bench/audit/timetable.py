"""Faults at fixed times, for machines that take no orders. Each goes through every fault, and does its own part."""

import random
import time

import faults
import outages
import tears

# Each fault has this many seconds until the next, by when the job must be protected and have caught up.
SECONDS = {
    9: [faults.no_fault, faults.kill_tolerated, faults.wipe_tolerated, faults.kill_leader, faults.terminate_worker],
    12: [faults.pause_tolerated, faults.pause_leader, faults.idle_and_kill, faults.burst_and_kill],
    14: [fault for fault in outages.TOLERATED if fault != outages.cut_during_a_trade],
    18: [faults.wipe_too_many, faults.pause_too_many, outages.power_too_many, outages.cut_between_two],
    20: outages.WAITED_OUT,
    32: [outages.shifting_cuts] + [tears.tear_and_kill_a_worker, tears.tear_and_kill_every_worker] * 2,
}
LAST = [(outages.power_everything, 70), (faults.kill_tolerated, 9)]
LOOK_AHEAD_SECONDS = 0.7


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def timetable(begin):
    """Each fault with its time. `begin` decides their order too, so that all machines draw the same."""
    slots = [(fault, seconds) for seconds, listed in SECONDS.items() for fault in listed]
    for fault, seconds in random.Random(begin).sample(slots, len(slots)) + LAST:
        yield fault, begin
        begin += seconds


def take_aim(job, moment):
    """Waits for `moment`, and fixes the job's status as it was just before, so that all machines pick the same victims."""
    sleep_until(moment - LOOK_AHEAD_SECONDS)
    job.fixed_status = None
    job.fixed_status = job.read_status()
    sleep_until(moment)
