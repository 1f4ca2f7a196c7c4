"""Faults of processes. Each returns once it is over, with the breach that it saw, if any."""

import random
import signal
import time

from rig import until

RESUME_SECONDS = 2


def no_fault(run): time.sleep(2)  # shows how much of a wait is the machine's
def kill_tolerated(run): run.job.kill(run.job.workers(max(run.tolerate, 1)))
def wipe_tolerated(run): run.job.kill(run.job.workers(max(run.tolerate, 1)), wipe=True)
def pause_tolerated(run): run.job.pause(run.job.workers(max(run.tolerate, 1)), 2.5)
def pause_about_a_silence(run): run.job.pause(run.job.workers(1), random.uniform(0.45, 0.6))
def terminate_worker(run): run.job.kill(run.job.workers(1), number=signal.SIGTERM)
def kill_leader(run): run.job.kill(run.job.leaders())
def pause_leader(run): run.job.pause(run.job.leaders(), 2.5)
def wipe_too_many(run): run.job.kill(run.job.workers(run.tolerate + 1), wipe=True)
def pause_too_many(run): run.job.pause(run.job.workers(run.tolerate + 1), 3.5)
def kill_leader_and_worker(run): run.job.kill(run.job.leaders() + run.job.workers(1))
def pause_leader_and_worker(run): run.job.pause(run.job.leaders() + run.job.workers(1), 1.5)
def pause_launcher(run): run.job.pause([{"pid": run.job.process.pid}], 2)
def kill_launcher(run): run.job.restart(signal.SIGKILL)
def stop_launcher(run): run.job.restart(signal.SIGTERM)
def kill_everything(run): run.job.restart(signal.SIGKILL, everything=True)
def power_launcher(run): run.job.lose_power(run.disk)
def kill_during_a_trade(run): during_a_trade(run, lambda worker: run.job.kill([worker]))
def pause_during_a_trade(run): during_a_trade(run, lambda worker: run.job.pause([worker], 2.5))


def old_disk_tolerated(run):
    """The workers come back with the files that they had some checkpoints ago."""
    victims = run.job.workers(max(run.tolerate, 1))
    run.job.kill_and_age(victims, seconds=4)


def stop_and_rescale(run):
    run.job.stop_and_start_at(next(run.parallelisms))


def kill_one_after_another(run):
    for _ in range(5):
        run.job.kill(run.job.workers(1) + run.job.leaders()[: random.randrange(2)])
        time.sleep(random.uniform(0.01, 0.4))


def storm(run):
    """Fifteen seconds of faults that wait for no recovery."""
    job, deadline = run.job, time.time() + 15
    while time.time() < deadline:
        victims = job.workers(random.choice([0, 1, 1, 1, 2, 3])) + job.leaders()[: random.random() < 0.3]
        if random.random() < 0.5:
            job.kill(victims)
        else:
            job.pause(victims, random.uniform(0.05, 0.9))
        time.sleep(random.expovariate(3))


def pause_after_the_start(run):
    return pause_with_a_backlog(run, "the start")


def pause_while_behind(run):
    storm(run)
    return pause_with_a_backlog(run, "a storm")


def pause_with_a_backlog(run, cause):
    """Inputs that queue behind the backlog may wait longer than two seconds, but no output may stand still."""
    before = run.job.settle(run.tolerate)["rollbacks"]
    began, backlog = time.time(), len(run.record.acknowledged) - run.record.inputs_seen
    pause_tolerated(run)
    time.sleep(max(0, began + 2 * RESUME_SECONDS - time.time()))
    run.work_off_backlog()
    # Until now, since the paused worker's return may hold output up too.
    gap = run.record.longest_standstill(began, time.time())
    print(f"{run.name}: output stood still for {gap:.2f} s after a pause, {backlog} inputs behind from {cause}")
    if run.tolerate and gap > RESUME_SECONDS:
        return f"promise 3: output stood still for {gap:.2f} s after a pause that followed {cause}"
    if run.tolerate and run.job.settle(run.tolerate)["rollbacks"] > before:
        return f"promise 3: a pause that followed {cause} led to a rollback"


def during_a_trade(run, strike):
    """A worker that has been restarted gets primaries back by trading. This strikes as the epoch next rises for that."""
    run.job.kill(run.job.workers(1))
    time.sleep(0.3)
    status = before = run.job.settle(run.tolerate)
    deadline = time.time() + 15
    while time.time() < deadline and not (status.get("protected") and status["epoch"] > before["epoch"]):
        time.sleep(0.01)
        status = run.job.status()
    is_trading = time.time() < deadline and status["handovers"] == before["handovers"]
    print(f"{run.name}: the fault came {'in' if is_trading else 'outside'} a trade")
    run.job.settle(run.tolerate)
    strike(random.choice(status.get("workers") or before["workers"]))


def power_after_a_deletion(run):
    """The rollback needs the input from just where retention must have stopped."""
    starts = run.log.starts("left")
    until(lambda: run.log.starts("left") != starts, "retention to delete some input")
    power_launcher(run)


def burst_and_kill(run):
    run.record.rate *= 10
    time.sleep(0.7)
    run.job.kill(run.job.workers(1))
    time.sleep(0.3)
    run.record.rate //= 10


def idle_and_kill(run):
    rate, run.record.rate = run.record.rate, 0
    time.sleep(2.5)
    run.job.kill(run.job.workers(1))
    time.sleep(0.5)
    run.record.rate = rate


def crash_server(run, kind):
    server = f"{kind}-{random.randint(1, run.servers.count)}"
    run.servers.do("kill", server)
    run.job.kill(run.job.workers(1))
    time.sleep(2)
    run.servers.do("start", server)


def crash_broker_and_worker(run): crash_server(run, "kafka")
def crash_etcd_and_worker(run): crash_server(run, "etcd")


def pause_s3_and_wipe_too_many(run):
    run.servers.do("pause", "s3")
    wipe_too_many(run)
    time.sleep(3)
    run.servers.do("resume", "s3")


TOLERATED = [kill_tolerated, wipe_tolerated, pause_tolerated, pause_about_a_silence, kill_leader, pause_leader]
TOLERATED += [old_disk_tolerated, terminate_worker, idle_and_kill, no_fault]
BEYOND = [wipe_too_many, pause_too_many, kill_leader_and_worker, pause_leader_and_worker, kill_one_after_another]
BEYOND += [pause_launcher, kill_launcher, stop_launcher, kill_everything, burst_and_kill, storm, pause_while_behind]
RESCALES = [stop_and_rescale] * 4 + [kill_tolerated, pause_tolerated, wipe_too_many, kill_everything]
TRADES = [kill_during_a_trade] * 3 + [pause_during_a_trade]
SERVERS = [crash_broker_and_worker, crash_etcd_and_worker, pause_s3_and_wipe_too_many]
