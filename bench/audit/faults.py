"""Runs of Loom under load and faults. Each scenario strikes once with every fault on its list."""

import math
import random
import signal
import time
from dataclasses import dataclass

import check
from clients import OUTPUTS, STREAMS, Embedded, Kafka, Oracle, Record
from rig import Launcher, Stuck, until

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


def pause_while_behind(run):
    """Inputs that queue behind a storm's backlog may wait longer than two seconds, but output may not stand still."""
    storm(run)
    before = run.job.settle(run.tolerate)["rollbacks"]
    began = time.time()
    pause_tolerated(run)
    time.sleep(max(0, began + 2 * RESUME_SECONDS - time.time()))
    ended = time.time()
    with run.record.lock:
        times = [began, *sorted(at for _, at in run.record.arrivals("cloth") if began < at < ended), ended]
    gap = max(later - earlier for earlier, later in zip(times, times[1:]))
    print(f"{run.name}: output stood still for {gap:.2f} s after a pause that followed a storm")
    if run.tolerate and gap > RESUME_SECONDS:
        return f"promise 3: output stood still for {gap:.2f} s after a pause that followed a storm"
    if run.tolerate and run.job.settle(run.tolerate)["rollbacks"] > before:
        return "promise 3: a pause that followed a storm led to a rollback"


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
SERVERS = [crash_broker_and_worker, crash_etcd_and_worker, pause_s3_and_wipe_too_many]


@dataclass
class Scenario:
    settings: str
    tolerate: int = 1
    kafka: bool = False
    large_share: float = 0.002
    rate: int = 600
    rescales: bool = False


SCENARIOS = {
    "default": Scenario("--workers 3 --checkpoint-interval 2s"),
    "classic": Scenario("--workers 3 --carry classic --cut-interval 30s"),
    "tolerate-0": Scenario("--workers 2 --checkpoint-interval 1s", tolerate=0),
    "tolerate-2": Scenario("--workers 5 --parallelism 2 --checkpoint-interval 3s", tolerate=2),
    "cramped": Scenario("--workers 3 --memory 32MiB --carry pessimistic --checkpoint-interval 3s", large_share=0.03),
    "jumpy": Scenario("--workers 4 --silence 120ms --cut-interval 20ms --checkpoint-interval 200ms"),
    "choked": Scenario("--workers 3 --memory 32MiB --backlog-limit 200 --sent-log-quota 8MiB --cut-interval 5s", large_share=0.03),
    "flood": Scenario("--workers 3 --memory 16MiB --checkpoint-interval 10s", large_share=0.005, rate=5000),
    "rescale": Scenario("--workers 3 --checkpoint-interval 2s", rescales=True),
    "kafka": Scenario("--workers 3 --parallelism 2 --checkpoint-interval 5s", kafka=True),
    "kafka-wide": Scenario("--workers 4 --parallelism 4 --checkpoint-interval 5s", tolerate=2, kafka=True),
}


def waits_between(pairs, began, ended, following):
    """An input sent after `ended` may meet the `following` fault, which then answers for the whole of its wait."""
    for sent, wait in pairs:
        if sent + wait > began and sent < following:
            yield wait if sent < ended else min(wait, following - sent)


class Run:
    """One scenario, on two ports from `port`."""

    def __init__(self, name, folder, port, servers):
        self.name, self.servers, self.struck, self.ends = name, servers, [], []
        scenario = SCENARIOS[name]
        self.tolerate, self.faults = scenario.tolerate, RESCALES if scenario.rescales else TOLERATED + BEYOND
        self.parallelisms, self.rollbacks = iter([5, 1, 4, 2]), 0
        settings = [*scenario.settings.split(), "--tolerate", str(self.tolerate)]
        arguments = ["--oracle", f"127.0.0.1:{port + 1}"]
        if scenario.kafka:
            self.faults = self.faults + SERVERS
            prefix = f"{name}-{port}-"
            servers.make_topics([prefix + stream for stream in STREAMS])
            settings += ["--kafka", servers.brokers, "--etcd", servers.etcd, "--checkpoints", f"s3://audit/{prefix}"]
            arguments += ["--prefix", prefix]
            self.log = Kafka(servers.brokers, prefix)
        else:
            settings += ["--partitions", "3"]
            self.log = Embedded(port, 3)
        self.oracle = Oracle(port + 1)
        self.job = Launcher(folder / name, port, settings, arguments)
        self.record = Record(self.log, scenario.rate, scenario.large_share)

    def strike(self, fault):
        """Strikes a job that is protected and has caught up, and waits until it is so again."""
        self.struck.append((fault, time.time()))
        if breach := fault(self):
            yield breach
        time.sleep(0.7)
        until(self.catches_up_promptly, "the backlog to be worked off")
        self.job.settle(self.tolerate)
        # What has been sent by now must be out before the next fault, which would otherwise add to its wait.
        self.ends.append(time.time())
        time.sleep(0.5)  # Counts cannot show that later records have overtaken one that waits for a lookup.
        self.catch_up()
        yield from self.count_rollbacks(fault.__name__, are_allowed=not self.tolerate or fault not in [*TOLERATED, burst_and_kill])

    def count_rollbacks(self, cause, are_allowed):
        """Each count starts where the last ended, so that no rollback falls between two."""
        before, self.rollbacks = self.rollbacks, self.job.settle(self.tolerate)["rollbacks"]
        if self.rollbacks > before and not are_allowed:
            yield f"promise 3: {cause} led to a rollback"

    def catches_up_promptly(self):
        """One long lap leaves behind it all that was sent meanwhile."""
        began = time.time()
        self.catch_up()
        return time.time() - began < RESUME_SECONDS / 2

    def catch_up(self):
        now = time.time()
        until(lambda: self.job.status() and self.record.was_acknowledged_since(now), "both inputs to be taken again")
        sent = len(self.record.acknowledged)
        until(lambda: self.job.status() and self.record.inputs_seen >= sent, "the links to catch up")
        links = self.record.count("links")
        until(lambda: self.job.status() and self.record.count("cloth") >= links, "the cloth to catch up")

    def drain(self):
        self.record.stopped = True
        until(lambda: not any(sender.is_alive() for sender in self.record.senders), "input to be acknowledged")
        counts = None
        while counts != (counts := [self.record.count(stream) for stream in OUTPUTS]):
            time.sleep(3)

    def judge(self):
        record = self.record
        for stream, partitions in record.seen.items():
            again = {index: values for index, values in self.log.read(stream).items() if values}
            if again != {index: [value for value, _ in seen] for index, seen in partitions.items()}:
                yield f"promise 2: {stream} reads differently afterwards"
        output = {stream: [value for value, _ in record.arrivals(stream)] for stream in OUTPUTS}
        evidence = record.acknowledged, record.junk, self.oracle.calls, output
        breaches = list(check.judge(*evidence))
        yield from breaches or (check.blind_spots(*evidence) if self.name == "default" else [])

    def time_faults(self):
        """Every input that is under way between one fault and the next counts against the first of them."""
        waits, figures = self.record.waits(), []
        nexts = [began for _, began in self.struck[1:]] + [math.inf]
        for (fault, began), ended, following in zip(self.struck, self.ends, nexts):
            worst_of = lambda pairs: max(waits_between(pairs, began, ended, following), default=0)
            worst, worst_append = worst_of(waits), max(map(worst_of, self.record.appends.values()))
            figures.append(f"{fault.__name__} {worst:.2f} ({worst_append:.2f})")
            if fault in TOLERATED and self.tolerate and worst > RESUME_SECONDS:
                yield f"promise 3: an input waited {worst:.2f} s after {fault.__name__}"
        print(f"{self.name}: {len(waits)} inputs; the worst seconds until output (until acknowledged):", *figures, sep="\n    ")

    def breaches(self):
        try:
            self.job.settle(self.tolerate)
            self.catch_up()
            yield from self.count_rollbacks("the start", are_allowed=True)
            for fault in random.sample(self.faults, len(self.faults)):
                yield from self.strike(fault)
            self.drain()
            yield from self.count_rollbacks("the drain", are_allowed=False)
            yield from self.judge()
            yield from self.time_faults()
        except Stuck as stuck:
            yield f"after {[fault.__name__ for fault, _ in self.struck[-3:]]}: {stuck}"
        finally:
            self.log.close()
            self.job.stop()
        for log in self.job.folder.glob("*.log"):
            yield from (f"{log.name}: {line}" for line in log.read_text().splitlines() if "panicked" in line)
