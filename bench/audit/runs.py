"""Runs a scenario: strikes Loom under load, and then judges the record."""

import math
import random
import time

import check
from clients import BINARY_DELIMITERS, STREAMS, TEXT_DELIMITERS, Embedded, Kafka, Oracle, Record
from cluster import Cluster
from faults import RESUME_SECONDS, pause_after_the_start
from machines import Disk
from markers import second_decisions
from rig import Launcher, Stuck, panics, until
from scenarios import TIMED, WITHOUT_ROLLBACK
from tables import Tables
from tears import TEARS


def waits_between(pairs, began, ended, following):
    """An input sent after `ended` may meet the `following` fault, which then answers for the whole of its wait."""
    for sent, wait in pairs:
        if sent + wait > began and sent < following:
            yield (wait if sent < ended else min(wait, following - sent)), sent - began


class Run:
    """One scenario, on two ports from `port`. `places` are the machines for its hosts, which reach this one at `address`."""

    Service, Clients = Oracle, Record

    def __init__(self, name, scenario, folder, port, servers, places=(), address="127.0.0.1"):
        self.name, self.scenario, self.servers, self.struck, self.ends = name, scenario, servers, [], []
        self.tolerate, self.parallelisms, self.rollbacks = scenario.tolerate, iter([5, 1, 4, 2]), 0
        self.service, prefix = self.Service(address, port + 1), f"{name}-"
        self.disk = Disk(folder / name) if scenario.own_disk else None
        if scenario.kafka:
            servers.make_topics([prefix + stream for stream in self.Clients.INPUTS], scenario.partitions)
            servers.make_topics([prefix + stream for stream in self.Clients.OUTPUTS], scenario.partitions, scenario.output_settings)
            self.log = Kafka(servers.brokers, prefix, TEXT_DELIMITERS if scenario.job == "loom" else BINARY_DELIMITERS)
        else:
            self.log = Embedded(port, scenario.partitions)
        self.tables = Tables(servers.postgres, prefix) if scenario.hosts else None
        flags = scenario.flags(prefix, servers, f"{address}:{port + 1}")
        if scenario.hosts:
            self.job = Cluster(folder / name, places, servers, *flags)
        else:
            self.job = Launcher(folder / name, port, *flags, scenario.job)
        self.record = self.Clients(self.log, scenario.rate, scenario.large_share)

    def strike_all(self):
        for fault in [pause_after_the_start, *random.sample(self.scenario.faults, len(self.scenario.faults))]:
            self.struck.append((fault, time.time()))
            if breach := fault(self):
                yield breach
            yield from self.recover_from(fault)

    def recover_from(self, fault):
        """Waits until the job is protected and has caught up, as it was before."""
        time.sleep(0.7)
        if fault in TEARS:
            self.catch_up()
            self.servers.spread_leaders()
        self.work_off_backlog()
        self.job.settle(self.tolerate)
        # What has been sent by now must be out before the next fault, which would otherwise add to its wait.
        self.ends.append(time.time())
        time.sleep(0.5)  # Counts cannot show that later records have overtaken one that waits for a lookup.
        self.catch_up()
        yield from self.charge_rollbacks(self.job.settle(self.tolerate)["rollbacks"], fault)

    def charge_rollbacks(self, count, fault):
        """Each count starts where the last ended, so that no rollback falls between two."""
        before, self.rollbacks = self.rollbacks, count
        if count > before and self.tolerate and fault in WITHOUT_ROLLBACK:
            yield f"promise 3: {fault.__name__} led to a rollback"

    def work_off_backlog(self):
        until(self.catches_up_promptly, "the backlog to be worked off")

    def catches_up_promptly(self):
        """One long lap leaves behind it all that was sent meanwhile."""
        began = time.time()
        self.catch_up()
        return time.time() - began < RESUME_SECONDS / 2

    def catch_up(self):
        now = time.time()
        until(lambda: self.job.status() and self.record.was_acknowledged_since(now), "both inputs to be taken again")
        self.wait_for_output()

    def wait_for_output(self):
        sent = len(self.record.acknowledged)
        until(lambda: self.job.status() and self.record.inputs_seen >= sent, "the links to catch up")
        links = self.record.count("links")
        until(lambda: self.job.status() and self.record.count("cloth") >= links, "the cloth to catch up")
        if self.tables:
            until(lambda: self.job.status() and len(self.tables.read_at) >= links, "the tables to catch up")

    def drain(self):
        self.record.stopped = True
        until(lambda: not any(sender.is_alive() for sender in self.record.senders), "input to be acknowledged")
        counts = None
        while counts != (counts := [self.record.count(stream) for stream in self.record.OUTPUTS]):
            time.sleep(3)

    def judge(self):
        record = self.record
        for stream, partitions in record.seen.items():
            starts = self.deleted(stream)
            again = {index: values for index, values in self.log.read(stream, starts).items() if values}
            kept = {index: [value for value, _ in seen[starts[index] :]] for index, seen in partitions.items()}
            if again != {index: values for index, values in kept.items() if values}:
                yield f"promise 2: {stream} reads differently afterwards"
        yield from self.judge_output({stream: [value for value, _ in record.arrivals(stream)] for stream in record.OUTPUTS})

    def judge_output(self, output):
        evidence = self.record.acknowledged, self.record.junk, self.service.calls, output
        breaches = list(check.judge(*evidence))
        yield from breaches or (check.blind_spots(*evidence) if self.name == "default" else [])
        yield from self.tables.judge(output["cloth"]) if self.tables else []
        if "--retention" in self.scenario.settings and not all(any(self.deleted(stream)) for stream in STREAMS):
            yield "retention: some stream has lost nothing"

    def count_tears(self):
        counts = second_decisions(self.servers.broker_files(), self.log.prefix)
        print(f"{self.name}: transactions that ended twice in a partition: {counts}")
        if not counts:
            yield "the rig: no broker acted on a lost decision, so this run shows nothing about that"

    def deleted(self, stream):
        """How many messages each partition has lost to retention, which only a job that was given one may do."""
        return self.log.starts(stream) if "--retention" in self.scenario.settings else [0] * self.scenario.partitions

    def time_faults(self):
        """Every input that is under way between one fault and the next counts against the first of them."""
        in_streams, figures = self.record.waits({}), []
        waits = self.record.waits(self.tables.read_at) if self.tables else in_streams
        nexts = [began for _, began in self.struck[1:]] + [math.inf]
        for (fault, began), ended, following in zip(self.struck, self.ends, nexts):
            worst_of = lambda pairs: max(waits_between(pairs, began, ended, following), default=(0, 0))
            (worst, sent), (worst_append, _) = worst_of(waits), max(map(worst_of, self.record.appends.values()))
            clock = time.strftime("%T", time.gmtime(began)) + f".{began % 1 * 10 // 1:.0f}"
            figures.append(f"{clock} {fault.__name__} {worst:.2f} ({worst_append:.2f}), for an input of {sent:+.1f} s")
            if self.tables:
                figures[-1] += f"; {worst_of(in_streams)[0]:.2f} without the table"
            if fault in TIMED and self.tolerate and worst > RESUME_SECONDS:
                yield f"promise 3: an input waited {worst:.2f} s after {fault.__name__}"
        print(f"{self.name}: {len(waits)} inputs; the worst seconds until output (until acknowledged):", *figures, sep="\n    ")

    def withstand_faults(self):
        """A job that gets stuck is struck no more, but its output is still judged: it may be late, and never wrong."""
        try:
            self.job.settle(self.tolerate)
            self.catch_up()
            self.rollbacks = self.job.settle(self.tolerate)["rollbacks"]
            yield from self.strike_all()
        except Stuck as stuck:
            yield f"after {[fault.__name__ for fault, _ in self.struck[-3:]]}: {stuck}"

    def breaches(self):
        try:
            yield from self.withstand_faults()
            self.drain()
            if self.job.settle(self.tolerate)["rollbacks"] > self.rollbacks:
                yield "promise 3: there was a rollback after the last fault"
            yield from self.judge()
            yield from self.time_faults()
            yield from self.count_tears() if self.scenario.faults == TEARS else []
        except Stuck as stuck:
            yield f"at the end: {stuck}"
        finally:
            self.record.stopped = True
            self.log.close()
            if self.tables:
                self.tables.closed = True
            self.job.stop()
        yield from panics(self.job.logs())
        if self.disk:
            self.disk.unmount()
