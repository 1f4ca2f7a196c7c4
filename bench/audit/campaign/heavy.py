"""Rounds at rates that fill the cores, the faults that only they draw, and rounds that an earlier release begins."""

import json
import random
import signal
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import faults
from rounds import Round
from sieve import COMPACTED
from tide import Tide
from world import BINARIES, PYTHON_LOOM, sh, wait_for

RATES = {"sieve": 10_000, "loom": 2_000, "tide": 1_500, "till": 2_000, "eddy": 1_000}
CONTROLLER_PORTS = "19095-19097"
Settings = dict[str, Any]


def flap(run: Round, draw: random.Random) -> None:
    """One host keeps crashing, and mostly the job has to roll back meanwhile."""
    host, life, deadline = draw.choice(run.hosts), draw.uniform(0.7, 4), time.time() + draw.uniform(8, 25)
    run.tell(f"{host} crashes every {life:.1f} s")
    if draw.random() < 0.7:
        run.strike(faults.wipe_too_many, random.Random(draw.random()))
    while time.time() < deadline and not run.healed.is_set():
        with run.job.down([it for it in run.job.workers() if it.node is host]):
            pass
        time.sleep(life)


def strike_again_in_a_restore(run: Round, draw: random.Random) -> None:
    """Workers die one by one while a rollback restores, so that only their tasks begin again."""
    faults.kill(run, draw, run.job.workers(), 1, ("kept", "empty", "old"))
    for _ in range(draw.randint(1, 4)):
        if wait_for(lambda: run.job.status().get("state") == "rolling-back", 5, 0.005):
            time.sleep(draw.uniform(0, 0.7))
            run.tally["strikes in a restore"] += run.job.status().get("state") == "rolling-back"
            victims = [draw.choice(run.job.workers())]
            run.strike(lambda _, own, it=victims: faults.kill(run, own, it, 3), random.Random(draw.random()))
            time.sleep(draw.uniform(0.1, 1))


def lose_controller(run: Round, draw: random.Random) -> None:
    """Brokers serve on, but nothing can be created. A sink that is taken over meanwhile cannot trip its wire."""
    rule = f"chain it {{ type filter hook input priority 0; tcp dport {CONTROLLER_PORTS} drop; }};"
    with faults.free(run.stores.kafka_lock) as is_free:
        if is_free and run.stores.kafka_is_whole():
            run.tell("Kafka's controllers are away")
            for broker in run.stores.brokers:
                sh(f"ip netns exec {broker.name} nft 'add table ip controller {{ {rule} }}'")
            run.strike(draw.choice([faults.pause_workers, faults.cut_and_strike]), random.Random(draw.random()))
            run.sleep(draw.uniform(3, 12))
            for broker in run.stores.brokers:
                sh(f"ip netns exec {broker.name} nft delete table ip controller")
            run.tell("Kafka's controllers are back")
            time.sleep(3)
            wait_for(run.stores.kafka_is_whole, 120, 0.5)


def lose_zone(run: Round, draw: random.Random) -> None:
    """A third of the nodes, with a broker and an etcd member, become an island, and perhaps die there."""
    stores, zone, dies = run.stores, draw.randrange(3), draw.random() < 0.5
    with faults.free(stores.kafka_lock) as has_kafka, faults.free(stores.etcd_lock) as has_etcd:
        if not (has_kafka and has_etcd and stores.kafka_is_whole() and stores.etcd_is_whole()):
            return
        brokers, member = stores.brokers[zone::3], stores.members[zone]
        nodes = [*run.nodes[zone::3], *brokers, member]
        run.tell(f"the zone of {nodes} is cut off" + ", and dies" * dies)
        with ExitStack() as stack:
            stack.enter_context(run.network.cut(nodes, [it for it in run.nodes + stores.nodes if it not in nodes]))
            if dies:
                stack.enter_context(run.job.down(run.job.on(nodes)))
                stores.kill_etcd(member)
                for broker in brokers:
                    stores.signal(broker, signal.SIGKILL)
                    stores.do("kill", broker)
            run.sleep(faults.spell(draw, 15))
        for broker in brokers * dies:
            stores.do("start", broker)
        time.sleep(3)
        wait_for(lambda: stores.etcd_is_whole() and stores.kafka_is_whole(), 120, 0.5)


class HeavyRound(Round):
    """Takes the jobs in turn. Faults come about every two seconds, from every group."""

    MODE = "heavy"
    FAULTS = faults.FAULTS | {
        it.__name__: (it, 8, "wide") for it in (flap, strike_again_in_a_restore, lose_controller, lose_zone)
    }

    def adjust(self, it: Settings, flags: Settings) -> None:
        fixed = dict(setting.split("=") for setting in self.options.set)
        job = fixed.get("job", "loom" if "python" in fixed else ["sieve", "loom", "sieve", "tide"][self.seed % 4])
        it |= {"job": job, "rate": RATES[job], "gap": 2, "large": 0.0002, "hosts": max(3, it["hosts"])}
        it["groups"] = ["processes", "network", "disks", "stores", "load", "operations", "wide"]
        flags |= {"rebuild-rate": "200MiB/s", "memory": "32MiB" if it["ballast"] and job == "loom" else "256MiB"}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        _, stores, _ = surroundings
        if it["job"] == "tide" and not self.options.former:
            stores.make_topics([self.prefix + table for table in Tide.TABLES], it["partitions"], COMPACTED)
        super().begin(it, flags, program, *surroundings)


class SavedRound(HeavyRound):
    """An earlier release meets the first storm and stops the job. This build goes on, perhaps at another parallelism."""

    MODE, keeps_every_step = "saved", False

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        job = ["loom", "tide"][self.seed % 2]
        it |= {"job": job, "rate": RATES[job] // 2, "early": False, "clocks": False}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        former = Path(self.options.former)
        swaps = {BINARIES / it["job"]: former / it["job"], PYTHON_LOOM[0]: former / "python"}
        super().begin(it, flags, lambda level: [swaps.get(word, word) for word in program(level)], *surroundings)
        self.program, self.job.binaries = program, former

    def storm(self) -> None:
        if self.job.program is self.program:
            super().storm()
            return
        groups, self.settings["groups"] = self.settings["groups"], ["processes", "network"]
        super().storm()
        self.recover(False)
        if self.operate("stop")[0]:
            self.tell("this build goes on")
            self.job.program, self.job.binaries, self.settings["groups"] = self.program, BINARIES, groups
            faults.replace_all(self, self.draw.choice([self.job.parallelism, self.draw.randint(1, 5)]))
            self.aim(self.draw, "reshaping", 0.8)
            self.tally["migrations"] += bool(self.wait_out(self.is_well, "the migrated job to run"))

    def judge(self, inputs: list[bytes]) -> Iterator[str]:
        """A saved job keeps the bytes of its keys, so no key moves to another partition."""
        yield from super().judge(inputs)
        partitions = defaultdict(set)
        for partition, seen in self.load.seen.get("results", {}).items():
            for kind, key, _ in (json.loads(value) for _, value, _ in seen):
                partitions[kind, key].add(partition)
        yield from (f"order: {key} is in partitions {it}" for key, it in partitions.items() if len(it) > 1)


class LeapRound(HeavyRound):
    """Every host's clock starts far behind Kafka's. Each storm puts them a minute forward, and the job's time follows."""

    MODE = "leaps"

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"clocks": True, "rate": it["rate"] // 2}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        *_, self.all_nodes = surroundings
        self.offset_s = -60 * self.options.storms
        self.set_clocks()
        super().begin(it, flags, program, *surroundings)

    def set_clocks(self) -> None:
        for node in self.all_nodes:
            (self.folder / "draft").write_text(f"{self.offset_s:+}")
            (self.folder / "draft").replace(self.folder / f"{node.name}.clock")

    def storm(self) -> None:
        if self.wait_out(self.is_well, "the job to start"):
            self.offset_s += 60
            self.set_clocks()
            self.note_fault("put every clock forward")
            self.tell(f"every clock is {self.offset_s} s out")
            time.sleep(16)
