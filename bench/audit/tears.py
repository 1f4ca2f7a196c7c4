"""Faults that make Kafka decide one transaction in two ways, as `journal/torn-transactions.md` tells.

A broker writes its decision to its own log alone, dies, and is back before the others have dropped it. It then acts on
that decision, while its successor, who never heard of it, makes another.
"""

import random
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from faults import stop_and_rescale

# A follower's waiting fetch would carry the decision into its socket, stopped or not. So that must run out first.
BROKER_SETTINGS = ["replica.fetch.wait.max.ms=50"]
ANSWER_SECONDS, FETCH_SECONDS, DECISION_SECONDS = 0.15, 0.15, 0.2


def tear(run, stopped, meanwhile, bystanders=()):
    """Holds the `stopped` workers' sinks just before they commit, and lets one broker decide alone `meanwhile`."""
    brokers = run.servers
    victim, *followers = random.sample(range(1, brokers.count + 1), brokers.count)
    run.job.kill(stopped, number=SIGSTOP)
    time.sleep(ANSWER_SECONDS)
    brokers.signal_brokers(followers, SIGSTOP)
    time.sleep(FETCH_SECONDS)
    meanwhile()
    time.sleep(DECISION_SECONDS)
    brokers.signal_brokers([victim], SIGKILL)
    run.job.kill(bystanders)
    brokers.signal_brokers(followers, SIGCONT)
    brokers.restart_broker(victim)


def tear_commits(run, killed):
    workers = run.job.workers(99)
    tear(run, workers, lambda: run.job.kill(workers, number=SIGCONT), workers[:killed])
    return workers


def tear_and_kill_nobody(run): tear_commits(run, killed=0)
def tear_and_kill_a_worker(run): tear_commits(run, killed=1)
def tear_and_kill_every_worker(run): tear_commits(run, killed=99)


def tear_and_kill_late(run):
    """The sinks are still asking for their commits when the old decision lands."""
    workers = tear_commits(run, killed=0)
    time.sleep(random.uniform(4, 9))
    run.job.kill(workers[: random.choice([1, 99])])


def tear_and_go_on_killing(run):
    """Whoever finds the tear, and whoever mends it, may die too."""
    tear_commits(run, killed=1)
    time.sleep(8)
    for _ in range(8):
        time.sleep(random.uniform(0.1, 1.2))
        run.job.kill(run.job.workers(random.choice([1, 1, 99])))


def tear_and_rescale(run):
    tear_commits(run, killed=1)
    stop_and_rescale(run)


def tear_and_stay_down(run):
    """Nobody is there to abort until the broker is back, and leads again what it led."""
    tear_commits(run, killed=99)
    run.job.process.kill()
    run.job.process.wait()
    time.sleep(12)
    run.servers.spread_leaders()
    run.job.start()


def tear_an_abort(run):
    """The lost decision is a successor's abort, and the worker that it fenced wakes up still wanting to commit."""
    sleepers = run.job.workers(1)
    tear(run, sleepers, lambda: time.sleep(0.8))
    time.sleep(random.uniform(7, 10))
    run.job.kill(sleepers, number=SIGCONT)


TEARS = [tear_and_kill_nobody, tear_and_kill_late, tear_and_rescale, tear_and_stay_down, tear_an_abort]
TEARS += [tear_and_kill_a_worker, tear_and_kill_every_worker, tear_and_go_on_killing] * 2
