"""Faults of Kafka's brokers, mixed with those of workers. Each returns once all have been started or resumed again."""

import random
import re
import time
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import faults
import tears
from machines import shell

# The cluster drops a broker after three seconds, so that a run has room for many faults.
BROKER_SETTINGS = [*tears.BROKER_SETTINGS, "broker.session.timeout.ms=3000", "broker.heartbeat.interval.ms=500"]
DROPPED_SECONDS = 5

EXPIRY_SECONDS = 12
SHORT_EXPIRIES = [f"{it}.id.expiration.ms={EXPIRY_SECONDS * 1000}" for it in ("producer", "transactional")]
SHORT_EXPIRIES += ["producer.id.expiration.check.interval.ms=500", "transaction.remove.expired.transaction.cleanup.interval.ms=500"]
AGE_LIMIT = {"message.timestamp.before.max.ms": str(EXPIRY_SECONDS * 1000 // 4)}

OUTAGE_SECONDS, RETENTION_SECONDS = 45, 120
PROMPT_RETENTION = ["log.retention.check.interval.ms=1000"]
SHORT_RETENTION = {"retention.ms": str(RETENTION_SECONDS * 1000)}


def members(run):
    return random.sample(range(1, run.servers.count + 1), run.servers.count)


def kill_a_worker(run): run.job.kill(run.job.workers(1))
def roll_back(run): run.job.kill(run.job.workers(99), wipe=True)


@contextmanager
def paused(run, workers):
    run.job.kill(workers, number=SIGSTOP)
    try:
        yield
    finally:
        run.job.kill(workers, number=SIGCONT)


@contextmanager
def killed(run, victims):
    run.servers.signal_brokers(victims, SIGKILL)
    yield
    for victim in victims:
        run.servers.restart_broker(victim)


@contextmanager
def frozen(run):
    """What was sent to the broker waits in its sockets, and is read when it wakes."""
    victims = members(run)[:1]
    run.servers.signal_brokers(victims, SIGSTOP)
    time.sleep(0.2)
    yield
    run.servers.signal_brokers(victims, SIGCONT)


@contextmanager
def truncated(run):
    """Holds the frontier back until one broker is alone, so that the sinks write to it what nobody copies. Then kills it."""
    victim, *followers = members(run)
    with paused(run, run.job.leaders()):
        time.sleep(tears.ANSWER_SECONDS)
        run.servers.signal_brokers(followers, SIGSTOP)
        time.sleep(tears.FETCH_SECONDS)
    time.sleep(tears.DECISION_SECONDS)
    with killed(run, [victim]):
        run.servers.signal_brokers(followers, SIGCONT)
        yield
        time.sleep(DROPPED_SECONDS)
        run.batches_of_the_dead |= run.output_batches(victim)


def kill_broker_and_worker(run):
    with killed(run, members(run)[:1]):
        kill_a_worker(run)
        time.sleep(DROPPED_SECONDS)


def kill_all_brokers_behind_a_zombie(run):
    """The successor's fence meets partitions that have no leader, which Kafka 4.4 leaves out."""
    with paused(run, run.job.workers(1)):
        with killed(run, members(run)):
            time.sleep(1)
        run.catch_up()


def freeze_broker(run):
    with frozen(run):
        time.sleep(DROPPED_SECONDS + 2)


def freeze_broker_and_worker(run):
    """Both wake together, with requests from before the takeover."""
    workers = run.job.workers(1)
    with frozen(run), paused(run, workers):
        time.sleep(DROPPED_SECONDS + 2)


def freeze_broker_and_roll_back(run):
    with frozen(run):
        roll_back(run)
        time.sleep(random.uniform(1, DROPPED_SECONDS + 2))


def truncate(run):
    with truncated(run):
        pass


def truncate_and_kill_a_worker(run):
    with truncated(run):
        kill_a_worker(run)


def truncate_and_roll_back(run):
    with truncated(run):
        roll_back(run)


def truncate_behind_a_zombie(run):
    """The zombie wakes as the new leader is chosen, with a batch that was lost and that its successor writes too."""
    workers = run.job.workers(1)
    with truncated(run), paused(run, workers):
        time.sleep(random.uniform(3, DROPPED_SECONDS + 2))


@contextmanager
def held_in_the_network(run, worker):
    """Drops what a worker sends to the brokers on its present connections. TCP delivers it once the rule has gone."""
    peers = " or ".join(f"dst {broker}" for broker in run.servers.brokers.split(","))
    sockets = [line for line in shell(f"ss -Htnp state established '( {peers} )'").splitlines() if f"pid={worker['pid']}," in line]
    ports = ", ".join({re.search(r":(\d+) ", line)[1] for line in sockets})
    with paused(run, run.job.leaders()):  # As in `truncated`, so that the sinks have output to write next.
        time.sleep(tears.ANSWER_SECONDS)
        shell(f"nft 'table ip late {{ chain input {{ type filter hook input priority 0; tcp sport {{ {ports} }} drop; }}; }}'")
    try:
        yield
    finally:
        shell("nft delete table ip late")


def delay_a_zombies_batches(run, meanwhile=lambda run: None):
    """A paused worker mostly learns that it was replaced before it writes. These batches had been sent already."""
    workers = run.job.workers(1)
    with held_in_the_network(run, workers[0]):
        time.sleep(tears.DECISION_SECONDS)
        run.job.kill(workers, number=SIGSTOP)
        meanwhile(run)
        time.sleep(random.uniform(0.5, 2.5))
    time.sleep(4)  # TCP's next attempt.
    run.job.kill(workers, number=SIGCONT)


def delay_them_past_a_rollback(run):
    delay_a_zombies_batches(run, lambda run: run.job.kill([it for it in run.job.workers(99) if not is_stopped(it)], wipe=True))


def is_stopped(process):
    return ") T " in Path(f"/proc/{process['pid']}/stat").read_text()


def pause_beyond_the_expiry(run):
    """The worker has batches in flight. The input falls silent, so that nothing renews its successor's fence."""
    rate, workers = run.record.rate, run.job.workers(1)
    with frozen(run):
        run.job.kill(workers, number=SIGSTOP)
    run.record.rate = 0
    time.sleep(EXPIRY_SECONDS + 6)
    run.job.kill(workers, number=SIGCONT)
    run.record.rate = rate


def pause_every_worker_beyond_the_expiry(run):
    """No sink opens meanwhile, so Kafka forgets every producer and transactional id."""
    workers = run.job.workers(99)
    with frozen(run):
        run.job.kill(workers, number=SIGSTOP)
    time.sleep(EXPIRY_SECONDS + 4)
    for worker in workers:
        run.job.kill([worker], number=SIGCONT)
        time.sleep(1.5)


def stay_idle_after_an_outage(run, outage_seconds=OUTAGE_SECONDS):
    """The input ends just before Kafka goes away, and comes back once retention has deleted the output."""
    rate, run.record.rate = run.record.rate, 0
    time.sleep(2.5)
    with killed(run, members(run)):
        time.sleep(outage_seconds)
    time.sleep(RETENTION_SECONDS - outage_seconds + 15)
    run.record.rate = rate


def stay_idle_after_a_restart(run): stay_idle_after_an_outage(run, outage_seconds=0)


TRUNCATIONS = [truncate, truncate_and_kill_a_worker, truncate_and_roll_back, truncate_behind_a_zombie]
MIXED = [*TRUNCATIONS, kill_broker_and_worker, kill_all_brokers_behind_a_zombie]
MIXED += [freeze_broker, freeze_broker_and_worker, freeze_broker_and_roll_back, faults.storm]
LATE_BATCHES = [delay_a_zombies_batches] * 5 + [delay_them_past_a_rollback] * 3
EXPIRIES = [pause_beyond_the_expiry, pause_every_worker_beyond_the_expiry] * 2
EXPIRIES += [truncate_behind_a_zombie, truncate_and_roll_back, kill_all_brokers_behind_a_zombie]
