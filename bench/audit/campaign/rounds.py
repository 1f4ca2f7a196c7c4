"""One round: a new job under load, a storm of faults, its recovery, and the judgement."""

import json
import random
import re
import shutil
import threading
import time
import traceback
from collections import Counter
from contextlib import ExitStack

from world import BINARIES, HERE, HUB, PYTHON_LOOM, Disk, background, call, wait_for

import check
import eddy
import faults
from abacus import KafkaAbacus
from atlas import KafkaAtlas
from job import Cluster
from load import KafkaLoad
from motley import KafkaMotley
from sieve import KafkaSieve
from tables import Tables
from tide import KafkaTide
from till import KafkaTill

PATIENCE, REFUSALS = 120, ("another copy of job", "the control store has lost")


def draw_settings(draw, options):
    tolerate = draw.choice([0, 1, 1, 1, 2, 2])
    it = dict(tolerate=tolerate, hosts=min(5, draw.randint(max(2, tolerate + 1), tolerate + 3)), parallelism=draw.randint(1, 4))
    it |= dict(doubled=draw.choice([0, 0, 1]), coordinators=draw.choice([1, 2, 2, 3]), apart=draw.random() < 0.5)
    it |= dict(sink=draw.choice(["idempotent", "transactional"]), tables=draw.random() < 0.3, aborts=draw.random() < 0.25)
    it |= dict(partitions=draw.choice([1, 3, 4]), outputs=draw.choice([0, 1, 4, 7]), fixed_ports=draw.random() < 0.6)
    it |= dict(rate=draw.choice([80, 200, 400]), ballast=draw.choice([0, 0, 0, 500]), gap=draw.choice([1, 2, 2, 4]), early=draw.random() < 0.25)
    groups = ["processes", "network", "disks", "stores", "load", "operations"]
    it["groups"] = draw.choice([groups, groups, ["processes", *draw.sample(groups[1:], 2)], ["load", *draw.sample(groups, 2)]])
    flags = {"checkpoint-interval": draw.choice(["500ms", "2s", "2s", "5s", "30s"]), "cut-interval": draw.choice(["50ms", "200ms", "200ms", "1s"])}
    flags |= {"carry": draw.choice(["bounded", "bounded", "classic", "pessimistic"]), "silence": draw.choice(["300ms", "500ms", "500ms", "1s"])}
    flags |= {"relays": draw.choice(["auto", "auto", "always"]), "report-tree": draw.choice(["auto", "auto", "always"])}
    flags |= {"memory": draw.choice(["16MiB", "32MiB"] if it["ballast"] else ["32MiB", "256MiB", "256MiB"])}
    it["job"], flags["tick-interval"] = draw.choice(["loom", "loom", "tide"]), draw.choice(["10ms", "25ms", "35ms", "35ms"])
    flags |= draw.choice([{}, {"rebuild-rate": "2MiB/s"}]) | draw.choice([{}, {}, {"sent-log-quota": "8MiB"}])
    it["ballast"] = draw.choice([it["ballast"], it["ballast"], 1000])
    flags |= {"rebuild-rate": "12MiB/s"} if it["ballast"] and "rebuild-rate" in flags else {}
    flags["memory"] = draw.choice(["16MiB", "32MiB"]) if it["ballast"] else flags["memory"]
    if flags["relays"] == "always" or flags["report-tree"] == "always":
        it["doubled"] = draw.randint(0, it["hosts"] - 1)
    it |= dict(large=draw.choice([0.002, 0.002, 0.03]), switches=draw.random() < 0.4, renames=draw.random() < 0.3, clocks=draw.random() < 0.25, stretch=1, python=False, stripes=1)
    it |= dict(dense=False, joins=False, planted=False, zones=False, stores=1)
    flags |= {"cut-interval": "5s"} if draw.random() < 0.12 else {}
    fix_settings(it, flags, options)
    return it, flags


def fix_settings(it, flags, options):
    for name, value in (setting.split("=") for setting in options.set):
        (it if name in it else flags)[name] = value.split(",") if name == "groups" else json.loads(value) if name in it and name not in ("sink", "job") else value
    it["job"] = "loom" if it["python"] and it["job"] == "tide" else it["job"]
    it["aborts"] &= it["job"] not in ("sieve", "till")
    it["dense"] &= it["job"] == "tide"
    it["joins"] &= it["job"] == "tide"
    it["tables"] &= it["job"] == "loom" and not options.launcher and not it["python"]


class Round:
    MODE, FAULTS, QUICK, may_lose_hosts = "cluster", faults.FAULTS, faults.QUICK, True
    keeps_every_step = True  # Not if the round goes back to a savepoint or a backup, or has an earlier release.

    def __init__(self, seed, options, folder, oracle, *surroundings):
        self.seed, self.options, self.folder, self.oracle = seed, options, folder / f"round-{seed}", oracle
        self.draw, self.prefix = random.Random(seed), f"r{seed}x{int(time.time()) % 10000}-"
        self.settings, flags = it, _ = draw_settings(self.draw, options)
        self.adjust(it, flags)
        fix_settings(it, flags, options)
        self.has_rare_checkpoints = flags["checkpoint-interval"] == "30s"
        self.folder.mkdir()
        self.diary, self.began = open(self.folder / "diary", "w", buffering=1), time.time()
        print(f"round {seed}: {json.dumps(it)} {json.dumps(flags)}")
        self.tell(f"{json.dumps(it)} {json.dumps(flags)}")
        self.healed, self.threads, self.copies, self.breaches, self.tally, self.excused = threading.Event(), [], {}, [], Counter(), []
        self.operator, self.layout_lock, self.s3_lock, self.pg_lock = (threading.Lock() for _ in range(4))
        self.is_upgrading = self.expects_exits = self.refusals_are_due = self.is_over = False
        self.shown, self.healed_at, self.oracle.calls = [], None, []
        arguments = ["--oracle", f"{HUB}:7000", "--ballast-words", str(it["ballast"])] + ["--tables"] * it["tables"]
        arguments += ["--stripes", str(it["stripes"])] * (it["stripes"] > 1) + ["--planted"] * it["planted"]
        program = lambda level: [BINARIES / it["job"], "--prefix", self.prefix, *(arguments if it["job"] == "loom" else ["--level", str(level)] + ["--dense"] * it["dense"] + ["--joins"] * it["joins"])]
        if it["job"] == "eddy":
            program = lambda level: eddy.program(self.folder, self.prefix, level)
        if it["python"]:
            program = lambda _: [*PYTHON_LOOM, "--prefix", self.prefix, "--oracle", f"{HUB}:7000"]
        if it["python"] and it["job"] != "loom":
            program = lambda _: [PYTHON_LOOM[0], HERE / f"{it['job']}_job.py", "--prefix", self.prefix]
        self.tables, self.lost, self.lasting, self.kinds, self.waits = None, [], ExitStack(), Counter(), []
        self.begin(it, flags, program, *surroundings)
        self.load.is_dense, self.load.has_joins = it["dense"], it["joins"]
        if it["job"] == "loom":
            background(self.ask_for_state)

    def adjust(self, it, flags):
        pass

    def begin(self, it, flags, program, network, stores, nodes):
        self.network, self.stores = network, stores
        self.hosts, spare = nodes[: it["hosts"]], nodes[5:]
        seats = (spare if it["apart"] else self.hosts + spare)[: it["coordinators"]]
        layout = [(node, "worker", 0) for node in self.hosts] + [(node, "worker", 1) for node in self.hosts[: it["doubled"]]]
        flags |= {"workers": len(layout), "tolerate": it["tolerate"], "kafka": stores.kafka, "etcd": stores.etcd}
        places = [f"{stores.bucket}/{self.prefix}{number or ''}" for number in range(it["stores"])]
        flags |= {"checkpoints": ",".join(places)} | ({"postgres": stores.postgres} if it["tables"] else {})
        layout += [(node, "coordinator", 0) for node in seats]
        self.nodes = list(dict.fromkeys(self.hosts + seats))
        self.disks = {node: Disk(self.folder / node.name) for node in self.nodes}
        clients = {"loom": KafkaLoad, "tide": KafkaTide, "motley": KafkaMotley, "sieve": KafkaSieve, "till": KafkaTill, "abacus": KafkaAbacus,
                   "atlas": KafkaAtlas, "eddy": eddy.KafkaEddy}[it["job"]]
        for stream, settings in clients.TOPICS.items():
            stores.make_topics([self.prefix + stream], it["outputs"] or 3 if stream in clients.OUTPUTS else it["partitions"], settings)
        stores.make_topics([self.prefix + side for side in clients.INPUTS + clients.TABLES], it["partitions"])
        if it["outputs"]:
            stores.make_topics([self.prefix + stream for stream in clients.OUTPUTS], it["outputs"])
        self.tables = Tables(stores.postgres, self.prefix) if it["tables"] else None
        words = [word for name, value in flags.items() for word in (f"--{name}", str(value))]
        words += ["--kafka-option", f"replication.factor={min(3, len(stores.brokers))}", "--kafka-option", f"sink={it['sink']}"]
        isolation = "read_committed" if it["sink"] == "transactional" or it["switches"] else "read_uncommitted"
        self.load = clients(stores.kafka, self.prefix, isolation, it["aborts"], self.seed, it["rate"], it["partitions"], it["large"])
        zones = {node: f"zone-{index % 3}" for index, node in enumerate(self.nodes) if it["zones"]}
        self.job = Cluster(self.folder, layout, program, words, it["parallelism"], it["fixed_ports"], self.tell, it["renames"], it["clocks"], zones)

    def tell(self, words):
        print(time.strftime("%T") + f".{time.time() % 1 * 1000 // 1:03.0f} {words}", file=self.diary)

    def sleep(self, seconds):
        self.healed.wait(seconds * (self.settings["stretch"] if seconds > 3 else 1))

    def ask_for_state(self):
        """Of any coordinator, so also of one that only thinks that it leads."""
        draw = random.Random(self.seed)
        while not self.is_over:
            key = draw.choice(["é☃", "key-0", "key-7"])
            code, answer = call(draw.choice(self.job.urls), "POST", "/state", {"stage": "spin", "key": key}, timeout=3)
            if code == 200:
                self.shown.append((key, answer["state"]["value"] or {"length": 0}, time.time(), answer["cut"]))
            time.sleep(0.1)

    def parallelism_shown(self):
        return next((it["parallelism"] for it in self.job.status().get("vertices", []) if {"spin", "chain", "number", "ranges.total"} & set(it["stages"])), None)

    def strike(self, function, draw):
        def guarded():
            try:
                function(self, draw)
            except Exception:
                self.breaches.append("the rig: " + traceback.format_exc())
        self.note_fault(function.__name__)
        self.threads.append(background(guarded))

    def note_fault(self, kind):
        self.tally["faults"] += 1
        self.kinds[kind] += 1

    def wipe_everything(self):
        faults.kill(self, self.draw, self.job.workers(), 3, ("empty",))

    def aim(self, draw, moment, chance=0.6):
        """Perhaps strikes as soon as the status shows `moment`."""
        epoch, own = self.job.status().get("epoch", 0), random.Random(draw.random())
        def has_come():
            status = self.job.status()
            roles = [task["role"] for worker in status.get("workers", []) for task in worker["tasks"]]
            return moment in (status.get("state"), *roles) or moment == "next epoch" and status.get("epoch", 0) > epoch + 1
        def lie_in_wait(_, draw):
            if wait_for(has_come, 8, 0.005) and not self.healed.is_set():
                time.sleep(draw.choice([0, draw.uniform(0, 0.3), draw.uniform(0, 1)]))
                self.tell(f"aimed at {moment}:")
                self.tally[f"aimed at {moment}"] += 1
                draw.choice(self.QUICK)(self, draw)
        if own.random() < chance:
            self.strike(lie_in_wait, own)

    def is_out_of_patience(self):
        return self.job.failure or self.breaches or self.healed_at and time.time() > self.healed_at + PATIENCE / (3 if self.tally["rewinds"] else 1)

    def wait_out(self, condition, what):
        """For as long as the faults last, and PATIENCE more."""
        wait_for(lambda: condition() or self.is_out_of_patience(), 3600)
        if not (result := condition()) and not self.job.failure and not self.breaches:
            self.stuck(what)
        return result

    def stuck(self, what):
        status = self.job.status()
        (self.folder / "status.json").write_text(json.dumps(self.job.answers, indent=1))
        summary = {name: status.get(name) for name in ("state", "protected", "epoch", "warnings", "bottleneck")}
        self.breaches.append(f"STUCK: waited {PATIENCE} s after the last fault for {what}: {summary}; read {self.load.counts()}")
        hold = self.folder.parent / "hold"
        self.tell(f"stuck, waiting for {what}")
        wait_for(lambda: not hold.exists(), 300, 1)  # Make that file to look at a stuck job.

    def operate(self, verb, is_done=lambda: False):
        said = ""
        while not self.is_out_of_patience():
            done, said = self.job.command(verb, seconds=40)
            if done or is_done():
                return True, said
        if not self.job.failure and not self.breaches:
            self.stuck(f"tarn {verb} ({said})")
        return False, said

    def is_well(self):
        status = self.job.status()
        hosts = len(self.hosts) - len({it.node for it in self.lost}) if self.lost else 99
        return status.get("state") == "running" and (status["protected"] or not 0 < status["tolerate"] < hosts)

    def storm(self):
        if not self.settings["early"]:
            wait_for(self.is_well, 60)
        names = [name for name, (_, _, group) in self.FAULTS.items() if group in self.settings["groups"] or name in self.settings["groups"]]
        deadline, self.load.is_idle = time.time() + self.options.seconds, self.draw.random() < 0.15
        self.tell("a storm" + ", with no input" * self.load.is_idle)
        if self.may_lose_hosts and self.is_well() and self.draw.random() < 0.3:
            self.lost = [it for it in self.job.on(self.draw.sample(self.hosts, self.draw.randrange(1, len(self.hosts)))) if it.role == "worker"]
            self.tell(f"{self.lost} die, and stay dead until the job has recovered")
            self.lasting.enter_context(self.job.down(self.lost))
            self.tally["lasting losses"] += 1
            names = [name for name in names if self.FAULTS[name][2] != "operations"]
        while time.time() < deadline and not self.job.failure and not self.breaches:
            [name] = self.draw.choices(names, [self.FAULTS[name][1] for name in names])
            self.strike(self.FAULTS[name][0], random.Random(self.draw.random()))
            time.sleep(self.draw.expovariate(1 / self.settings["gap"]))
            if self.draw.random() < 0.15:  # A lull, so that the job also meets faults in good health.
                wait_for(self.is_well, 12)
                time.sleep(self.draw.uniform(0, 2))

    def await_the_stores(self):
        with self.stores.kafka_lock, self.stores.etcd_lock, self.pg_lock:
            pass

    def recover(self, is_last):
        self.healed.set()
        self.tell("healing")
        self.await_the_stores()
        self.healed_at = time.time()
        [thread.join() for thread in self.threads]
        self.tell("healed")
        self.load.is_idle = self.load.is_idle and not self.wait_out(self.is_well, "the idle job to be running and protected")
        self.healed_at = time.time()
        if self.wait_out(self.is_well, "the job to be running and protected"):
            everyone = lambda: len(self.job.status().get("workers", [])) >= len(self.job.workers()) - len(self.lost)
            self.wait_out(everyone, "every worker to be a member")
            checkpoints, counts = wait_for(self.job.status, 30).get("checkpoints", 0), self.load.counts()
            if self.has_rare_checkpoints and self.draw.random() < 0.6:
                background(self.job.command, "checkpoint")
            if not self.has_rare_checkpoints or is_last:
                self.wait_out(lambda: self.job.status().get("checkpoints", 0) > checkpoints, "a checkpoint")
            self.wait_out(lambda: all(self.load.count(it) > counts[it] for it in self.load.BUSY_OUTPUTS), "more output")
            self.wait_out(lambda: all(it.get("lag") is not None and it["lag"] < max(500, self.settings["rate"] // 2) for it in self.job.status().get("vertices", [{"source": 1}]) if it["source"]), "no lag")
            self.tally["recoveries"] += not self.breaches and not self.job.failure
        self.lasting.close()
        self.lost = []
        if not is_last:
            self.healed, self.healed_at = threading.Event(), None

    def drain(self):
        inputs = self.load.finish_sending()
        self.healed_at = time.time()
        def has_settled():
            counts = self.load.counts()
            done = self.load.is_complete(inputs) and (not self.tables or len(self.tables.read_at) >= counts["cloth"])
            return done and self.load.has_no_timers() and (time.sleep(3) or self.load.counts() == counts)
        self.wait_out(has_settled, f"the output of {len(inputs)} inputs")
        return inputs

    def judge(self, inputs):
        if self.job.failure:
            yield f"FAILED: {self.job.failure}"
        is_cut_short = self.job.failure or self.breaches
        unfinished = ("inputs:", "timers:", "diamond: the", "rejects:", "tables:", "state:", "readers:", "missing") if is_cut_short else ()
        found = list(self.load.judge(inputs, self.oracle.calls, self.options.test_the_checker))
        found += self.tables.judge(self.load.output()["cloth"]) if self.tables else []
        if self.settings["job"] == "loom" and self.keeps_every_step and not is_cut_short:
            found += check.writes(self.load.output()["branches"], self.oracle.calls)
        yield from (it for it in found if not it.startswith(unfinished))
        sums, reached = {(it["knot"]["lane"], it["knot"]["n"]): it["knot"]["sum"] for it in map(json.loads, self.load.output().get("links", []))}, Counter()
        for key, chain, moment, cut in self.shown:
            at = time.strftime("%T", time.localtime(moment))
            if chain["length"] < reached[key]:
                yield f"tarn state: {key} went back from {reached[key]} to {chain['length']} at {at}, cut {cut}"
            if chain["length"] and sums.get((key, chain["length"]), chain["sum"] if is_cut_short else None) != chain["sum"]:
                yield f"tarn state: what {key} showed at {at}, cut {cut}, did not stand"
            reached[key] = chain["length"]
        for at, process, code, words, may_retire in self.job.exits:
            if code == 78 and not may_retire and not any(began <= at <= ended and due for began, ended, due in self.excused):
                yield f"refused: {process}: {words}"
            elif code not in (1, 78):
                yield f"crash: {process} ended with {code}: {words}"
        for log in self.folder.glob("*.log"):
            lines = log.read_text(errors="replace").splitlines()
            yield from (f"panic: {log.name}: {line} {after}" for line, after in zip(lines, lines[1:] + [""]) if "panicked" in line)

    def play(self):
        try:
            for left in reversed(range(self.options.storms)):
                if not self.job.failure and not self.breaches:
                    self.storm()
                    self.recover(left == 0)
                # A checkpoint that is not whole shows only when it is all that there is.
                if not self.job.failure and not self.breaches and self.MODE in ("cluster", "launcher", "heavy", "saved", "savepoints", "edits", "changes", "large", "splits") and (left == 0 or self.draw.random() < 0.3):
                    self.wipe_everything()
                    self.note_fault("wipe_everything")
                    self.tally["restores"] += 1
                    time.sleep(1.1)
                    self.recover(left == 0)
            inputs = self.drain()
            status = self.job.status()
            self.breaches += list(self.judge(inputs))
            if self.tally["rewinds"] and any(words in (self.job.failure or "") for words in REFUSALS):
                self.tally["refusals after a rewind"] += 1
                self.breaches = [it for it in self.breaches if not it.startswith(("FAILED", "STUCK", "refused"))]
            self.tally.update(inputs=len(inputs), outputs=sum(map(self.load.count, self.load.OUTPUTS)), queries=len(self.shown), rounds=1)
            self.tally.update({"spoiled records": self.load.spoiled, "rounds with tables": bool(self.tables), f"rounds of {self.settings['job']}": 1})
            self.tally.update({name: status.get(name, 0) for name in ("takeovers", "rollbacks", "handovers", "checkpoints")})
        finally:
            self.is_over = True
            self.job.stop()
            self.load.close()
            if self.tables:
                self.tables.closed = True
            [disk.remove() for disk in self.disks.values()]
        shutil.rmtree(self.folder / "copies", ignore_errors=True)
        exits = Counter(re.sub(r"[\d.]+|/\S+", "#", words)[-160:] for _, _, code, words, _ in self.job.exits if code == 1)
        print(f"    {time.time() - self.began:.0f} s, {dict(+self.tally)}", *(f"    remark: {it}" for it in list(set(self.load.remarks))[:5]),
              *(f"    exited {count} times: {words}" for words, count in exits.items()), sep="\n")
        check.report(f"round {self.seed}", self.breaches)
        result = dict(mode=self.MODE, seed=self.seed, settings=self.settings, tally=self.tally, kinds=self.kinds, waits=self.waits)
        with open(self.folder.parent / "results.jsonl", "a") as results:
            print(json.dumps(result | dict(breaches=list({it.split(":")[0]: it[:500] for it in self.breaches}.values()))), file=results)
        if self.breaches:
            (self.folder / "output.json").write_text(json.dumps({stream: {partition: [(offset, value[:2000].decode(errors="replace"), at) for offset, value, at in seen]
                                                     for partition, seen in partitions.items()} for stream, partitions in self.load.seen.items()}))
        elif not self.options.keep_logs:
            (self.folder / "diary").rename(f"{self.folder}.diary")
            shutil.rmtree(self.folder)
        return self.breaches
