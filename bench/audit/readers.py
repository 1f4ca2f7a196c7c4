"""A run whose output is read by librdkafka and by Java, at both isolation levels, during the faults and afterwards."""

import os
import random
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from brokers import LATE_BATCHES
from clients import OUTPUTS, background
from copies import CHANGES
from machines import together
from markers import plain_batches
from rig import ROOT, Stuck, until
from runs import Run

CLIENTS, LEVELS = ("librdkafka", "Java"), ("read_committed", "read_uncommitted")


class Reader:
    """One client at one isolation level. It keeps a hash of each message, by topic and partition."""

    def __init__(self, client, level, run, follows):
        self.name, self.level = f"{client}, {level}, {'live' if follows else 'afterwards'}", level
        self.hashes, brokers = defaultdict(list), run.servers.brokers
        topics = [run.log.prefix + stream for stream in OUTPUTS]
        if client == "Java":
            jars = Path(os.environ.get("TARN_SERVERS", ROOT / ".servers")) / f"kafka-{run.scenario.kafka_version}/*"
            java = ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", jars]
            commands = [[*java, Path(__file__).with_name("Reader.java"), brokers, level, "follow" if follows else "end", *topics]]
        else:
            kcat = [*run.log.kcat, "-C", "-o", "beginning", "-X", f"isolation.level={level}", "-f", "%t %p %S\n%s"]
            commands = [[*kcat, "-X", "check.crcs=true", "-u" if follows else "-e", "-t", topic] for topic in topics]
        with open(run.folder / f"{self.name}.log", "a") as log:
            self.processes = [subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) for command in commands]
        run.log.readers += self.processes
        self.threads = [background(self.read, process.stdout) for process in self.processes]

    def read(self, pipe):
        for line in pipe:
            topic, partition, length = line.split()
            self.hashes[topic.decode(), int(partition)].append(hash(pipe.read(int(length))))

    def count(self):
        return sum(map(len, list(self.hashes.values())))

    def await_messages(self, count, follows):
        has_ended = lambda: not any(thread.is_alive() for thread in self.threads)
        try:
            until(lambda: has_ended() or follows and self.count() >= count, self.name, 90)
        except Stuck:
            pass  # What it lacks is reported.


class ReadersRun(Run):
    """Judges what is read, and not when: Kafka's own failovers take longer than two seconds."""

    def __init__(self, name, scenario, folder, *arguments):
        super().__init__(name, scenario, folder, *arguments)
        self.folder, self.batches_of_the_dead = folder, set()
        self.has_transactions = scenario.sink == "transactional" or scenario.faults == CHANGES
        self.live = self.start_readers(follows=True)

    def start_readers(self, follows):
        return [Reader(client, level, self, follows) for client in CLIENTS for level in LEVELS]

    def strike_all(self):
        for fault in random.sample(self.scenario.faults, len(self.scenario.faults)):
            self.struck.append((fault, time.time()))
            print(f"{self.name}: {time.strftime('%T')} {fault.__name__}", flush=True)
            fault(self)
            self.catch_up()
            self.servers.spread_leaders()
            yield from self.recover_from(fault)

    def charge_rollbacks(self, count, fault):
        self.rollbacks = count
        return ()

    def output_batches(self, member):
        folder = self.servers.broker_files(member)
        partitions = [partition for stream in OUTPUTS for partition in folder.glob(f"{self.log.prefix}{stream}-*")]
        return {batch for partition in partitions for batch in plain_batches(partition)}

    def judge(self):
        """The first reader's record is checked in full, and every other must equal it, partition by partition."""
        if "retention.ms" in self.scenario.output_settings:  # Then it cannot be read again.
            yield from self.judge_output({it: [value for value, _ in self.record.arrivals(it)] for it in OUTPUTS})
            return
        yield from super().judge()
        seen = self.record.seen
        first = {(self.log.prefix + it, index): [hash(value) for value, _ in seen[it][index]] for it in seen for index in seen[it]}
        count, again = sum(map(len, first.values())), self.start_readers(follows=False)
        together(lambda reader: reader.await_messages(count, follows=reader in self.live), self.live + again)
        print(f"{self.name}: {count} messages were checked")
        for reader in self.live + again:
            is_same = reader.hashes == first
            print(f"    {reader.name}: {reader.count()}, {'the same' if is_same else 'NOT the same'}")
            if not is_same and (reader.level == "read_committed" or not self.has_transactions):
                yield f"readers: {reader.name} read something else"
        yield from self.describe_log()

    def describe_log(self):
        """Shows from the brokers' files that the run tested what it is for."""
        batches = set().union(*map(self.output_batches, range(1, self.servers.count + 1)))
        partitions = defaultdict(set)
        for batch in batches:
            partitions[batch.partition.split("-")[-2], batch.producer].add(batch.partition)
        spreads = {stream: sorted({len(of) for (it, _), of in partitions.items() if it == stream}) for stream in OUTPUTS}
        truncated, writers = self.batches_of_the_dead - batches, {(batch.producer, batch.epoch) for batch in batches}
        print(f"    partitions that one sink wrote: {spreads}")
        print(f"    batches by compression: {dict(Counter(batch.compression for batch in batches))}")
        print(f"    {len({producer for producer, _ in writers})} producer ids wrote in {len(writers)} epochs")
        refused = self.servers.count_in_logs("InvalidProducerEpochException:")
        print(f"    brokers refused {refused} batches for an old epoch")
        print(f"    {len(truncated)} batches of output were truncated; the job rolled back {self.rollbacks} times")
        if self.batches_of_the_dead and not truncated:
            yield "the rig: no output was truncated, so this run shows nothing about that"
        if self.scenario.faults == LATE_BATCHES and not refused:
            yield "the rig: no batch came late, so this run shows nothing about that"
