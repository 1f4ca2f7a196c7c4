"""Faults of whole machines and of the network between them, for a job that was started by hand."""

import random
import time

from cluster import ETCD_PORTS, KAFKA_PORTS, POSTGRES_PORT, S3_PORT, lose_power
from faults import during_a_trade
from machines import Machine, together

# Longer than the two seconds, so that waiting for the end of it does not keep the promise.
OUTAGE_SECONDS = 4


def cut(machines, others, **how):
    together(lambda machine: machine.cut(others, **how), machines)
    time.sleep(OUTAGE_SECONDS)
    together(Machine.heal, machines)


def split(run, hosts):
    """Both sides keep every store, so only fencing stops either from writing."""
    cut(hosts, [host for host in run.job.hosts if host not in hosts])


def span(ports): return f"{ports[0]}-{ports[-1]}"
def busy_hosts(run, count=None): return [run.job.host_of(worker) for worker in run.job.workers(count or run.tolerate)]
def leading_host(run): return [run.job.host_of(leader) for leader in run.job.leaders()]
def isolate(run, hosts, **how): cut(hosts, run.job.others(*hosts), **how)


def cut_off(run): isolate(run, busy_hosts(run))
def deafen(run): isolate(run, busy_hosts(run), hooks=["input"])
def mute(run): isolate(run, busy_hosts(run), hooks=["output"])
def cut_off_leading_host(run): isolate(run, leading_host(run))
def cut_from_hosts(run): split(run, busy_hosts(run))
def cut_leader_from_hosts(run): split(run, leading_host(run))
def cut_from_kafka(run): cut(busy_hosts(run), run.servers.quorum, ports=span(KAFKA_PORTS))
def cut_from_one_broker(run): cut(busy_hosts(run), random.sample(run.servers.quorum, 1), ports=span(KAFKA_PORTS))
def cut_all_from_s3(run): cut(run.job.hosts, [run.servers.vault], ports=S3_PORT)
def power_host(run): lose_power(busy_hosts(run), OUTAGE_SECONDS)
def power_leading_host(run): lose_power(leading_host(run), OUTAGE_SECONDS)
def cut_during_a_trade(run): during_a_trade(run, lambda worker: isolate(run, [run.job.host_of(worker)]))

def cut_from_postgres(run): cut(busy_hosts(run), [run.servers.vault], ports=POSTGRES_PORT)
def cut_all_from_etcd(run): cut(run.job.hosts, run.servers.quorum, ports=span(ETCD_PORTS))
def cut_all_from_kafka(run): cut(run.job.hosts, run.servers.quorum, ports=span(KAFKA_PORTS))
def power_postgres_and_s3(run): lose_power([run.servers.vault], 1)

def power_too_many(run): lose_power(busy_hosts(run, run.tolerate + 1), 1)
def power_everything(run): lose_power(run.job.others(), 1)


def cut_between_two(run):
    one, other = random.sample(run.job.hosts, 2)
    cut([one], [other], hooks=random.choice([["input"], ["input", "output"]]))


def shifting_cuts(run):
    """Twelve seconds in which each host loses other machines every moment or two, one way or both."""
    def shift(host):
        host.heal()
        if random.random() < 0.5:
            hooks = random.sample(["input", "output"], random.randint(1, 2))
            host.cut(random.sample(run.job.others(host), random.randint(1, 4)), hooks)

    deadline = time.time() + 12
    while time.time() < deadline:
        together(shift, run.job.hosts)
        time.sleep(random.uniform(0.3, 2))
    together(Machine.heal, run.job.hosts)


TOLERATED = [cut_off, deafen, mute, cut_off_leading_host, cut_from_hosts, cut_from_kafka, cut_from_one_broker]
TOLERATED += [cut_leader_from_hosts, cut_all_from_s3, power_host, power_leading_host, cut_during_a_trade]
WAITED_OUT = [cut_from_postgres, cut_all_from_etcd, cut_all_from_kafka, power_postgres_and_s3]
BEYOND = [cut_between_two, shifting_cuts, power_too_many, power_everything]
