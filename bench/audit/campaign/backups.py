"""Rounds in which some stores are put back from a backup. The job must go on rightly, or stop until the newest is put back."""

import json
import re
import signal
import time
from collections import Counter, defaultdict
from fnmatch import fnmatch

from world import BINARIES, background, sh, wait_for

import check
from rounds import Round

# Of Kafka's folders, after the round's prefix.
TOPICS = {"outputs": ["links-*", "branches-*", "cloth-*", "rejects-*"], "one output": ["cloth-0"], "ledger": ["*-ledger-*"],
          "positions": ["*-bookmarks-*", "*-positions-*"], "claims": ["*-claims-*"], "inputs": ["left-*", "right-*"]}
LOSSES = [["kafka"], ["outputs"], ["one output"], ["ledger"], ["positions"], ["claims"], ["inputs"], ["postgres"], ["s3"], ["etcd", "s3"],
          ["outputs", "positions"], ["outputs", "positions", "ledger", "claims"], ["etcd", "claims"], ["etcd", "s3", "postgres"],
          ["kafka", "postgres"], ["kafka", "etcd"], ["etcd", "s3", "claims", "ledger"]]


class BackupRound(Round):
    """Input pauses while a store is old, so that the newest can be put back. `--only` chooses among the losses."""

    MODE, LOSSES, may_lose_hosts = "backups", LOSSES, False
    keeps_every_step = False

    def adjust(self, it, flags):
        it |= dict(job="loom", tables=True, aborts=False, early=False, clocks=False, switches=False, ballast=0, large=0, rate=80, groups=["processes"])
        flags |= {"checkpoint-interval": self.draw.choice(["2s", "5s", "30s"]), "cut-interval": "200ms", "silence": "1s"}
        self.objects, self.stood, self.has_lost_markers = {}, set(), False

    def folders(self, parts):
        brokers = [it.name for it in self.stores.brokers]
        whole = {"kafka": [f"{it}/data" for it in brokers], "postgres": ["postgres-1/data"], "etcd": ["etcd-[123]"], "s3": []}
        topics = lambda part: [f"{broker}/data/*{self.prefix}{it}" for broker in brokers for it in TOPICS[part]]
        return " ".join(it for part in parts for it in (whole[part] if part in whole else topics(part)))

    def swap(self, parts, saved, loaded=None):
        """Saves those stores under one name, and perhaps replaces them with what has another."""
        stores, is_kafka = self.stores, "kafka" in parts or TOPICS.keys() & parts
        paused = stores.brokers * bool(is_kafka) + stores.members * ("etcd" in parts)
        [stores.signal(it, signal.SIGSTOP) for it in paused]
        if "postgres" in parts:
            stores.signal(stores.pg, signal.SIGQUIT)
            wait_for(lambda: not (stores.folder / "postgres-1/data/postmaster.pid").exists(), 20)
            stores.do("kill", stores.pg)
        if "s3" in parts:
            stores.s3_front.kill()
            names = re.findall("<Key>([^<]*)</Key>", stores.object("GET", "").decode())
            self.objects[saved] = {name: stores.object("GET", name) for name in names}
            if loaded:
                [stores.object("DELETE", name) for name in names]
                [stores.object("PUT", name, data) for name, data in self.objects[loaded].items() if data is not None]
            stores.start_s3_front()
        each = lambda script: sh(f"cd {stores.folder}; shopt -s nullglob; {script}")
        each(f"rm -rf {saved}; mkdir {saved}; for it in {self.folders(parts)}; do cp -a --sparse=always --parents $it {saved}; done")
        if loaded:
            [stores.kill_etcd(it) if it in stores.members else stores.do("kill", it) for it in paused]
            each(f"rm -rf {self.folders(parts)}; cd {loaded}; for it in {self.folders(parts)}; do mv $it ../$it; done")
            [stores.start_etcd(it) if it in stores.members else stores.do("start", it) for it in paused]
        else:
            [stores.signal(it, signal.SIGCONT) for it in paused]
        if "postgres" in parts:
            stores.do("start", stores.pg)
        wait_for(lambda: stores.kafka_is_whole() and stores.etcd_is_whole(), 90, 0.3)

    def stop_reading(self):
        self.load.reading = False
        [reader.join() for reader in self.load.readers]

    def read_again(self):
        load = self.load
        load.seen, load.inputs_seen, load.reading = {stream: defaultdict(list) for stream in load.OUTPUTS}, Counter(), True
        load.readers = [background(load.follow, stream) for stream in load.OUTPUTS]

    def start_anew(self):
        self.job.retire(self.job.processes)
        time.sleep(2)
        began, self.job.failure = time.time(), None
        self.job.add(self.job.make(self.job.parallelism))
        # A new leader shows the old error until the new workers have joined.
        wait_for(lambda: self.job.status().get("state") not in (None, "failed") or any(it[0] > began for it in self.job.exits), 15)
        time.sleep(1.1)
        self.job.failure = None

    def refusal(self, since):
        return self.job.failure or next((words for at, _, code, words, _ in self.job.exits if at > since and code == 78), None)

    def takes_a_checkpoint(self, since):
        """Gives the job's refusal otherwise."""
        self.healed_at = time.time()
        self.wait_out(lambda: self.refusal(since) or self.is_well() and self.job.command("checkpoint", seconds=8)[0], "a checkpoint or a refusal")
        return wait_for(lambda: self.refusal(since), 6)

    def storm(self):
        job, draw, load = self.job, self.draw, self.load
        losses = [it for it in self.LOSSES if re.search(self.options.only, "+".join(it))]
        parts, meanwhile = losses[(self.seed * self.options.storms + self.tally["backups"]) % len(losses)], draw.choice(["runs on", "is killed", "is stopped"])
        if not self.wait_out(self.is_well, "the job to start") or not self.operate("checkpoint")[0]:
            return
        self.swap(parts, "old")
        super().storm()
        self.recover(False)
        if job.failure or self.breaches:
            return
        began, is_wiped = time.time(), draw.random() < 0.5
        self.tell(story := f"{'+'.join(parts)} put back while the job {meanwhile}" + ", and every disk emptied" * is_wiped)
        self.note_fault("put back " + "+".join(parts))
        self.tally["backups"] += 1
        if meanwhile != "runs on":
            meanwhile == "is killed" or self.operate("stop")
            job.retire(job.processes)
        load.is_idle = True
        time.sleep(1.5)
        self.stop_reading()
        self.stood.update(*load.output().values())
        self.swap(parts, "newest", "old")
        self.read_again()
        self.go_on_sending()
        if meanwhile != "runs on":
            self.start_anew()
        if is_wiped:
            self.wipe_everything()
            time.sleep(1.1)
        if not (said := self.takes_a_checkpoint(began)) and not self.breaches:
            load.is_idle = "kafka" in parts or "inputs" in parts  # A loss may show only at the next write.
            said = wait_for(lambda: self.refusal(began), 6)
        load.is_idle = True
        print(f"    {story}: {said!r:.330}")
        if said:
            self.remedy(parts)
        self.excused.append((began, time.time(), True))
        load.is_idle, self.healed_at = False, None

    def go_on_sending(self):
        pass

    def remedy(self, parts):
        self.tally["refusals"] += 1
        found = check.judge([], [], self.oracle.calls, self.load.output())
        self.breaches += [it for it in found if it.startswith(("links", "branches", "cloth"))]
        self.shown = []  # P8 exempts a job that fails.
        self.job.retire(self.job.processes)
        self.stop_reading()
        self.swap(parts, "spoiled", "newest")
        self.read_again()
        began = time.time()
        self.start_anew()
        if said := self.takes_a_checkpoint(began):
            self.job.failure = f"with the newest put back: {said}"
            # Kafka has meanwhile ended the open transactions, and their markers went with the old topics.
            self.has_lost_markers = self.blames_a_restored_partition(said, parts)

    def blames_a_restored_partition(self, said, parts):
        """A partition that was not put back has lost nothing, so it is wrong to miss a marker there."""
        found = re.search(r'partition (\d+) of topic "([^"]+)" has no marker for it', said)
        patterns = [f"*{self.prefix}{it}" for part in parts for it in TOPICS.get(part, [])]
        return bool(found) and any(fnmatch(f"{found[2]}-{found[1]}", it) for it in patterns)

    def judge(self, inputs):
        if self.tables:  # Its reader cannot follow a database that goes back.
            self.tables.seen_woven, self.tables.seen_tips, self.tables.closed = {}, [], True
        yield from (it for it in super().judge(inputs) if not (self.has_lost_markers and it.startswith("FAILED")))
        if lost := self.stood.difference(*self.load.output().values()):
            yield f"readers: {len(lost)} messages that were read before a backup was put back did not stand"
        if lost := set(self.load.acknowledged) - set(inputs):
            yield f"inputs: the job went on though Kafka had lost {len(lost)}"


def surviving(values):
    """Each lane's history, where a knot that is tied again replaces that one and all after it. Also how often each lane went back."""
    lanes, returns = defaultdict(list), Counter()
    for record in map(json.loads, values):
        lane, n = record["knot"]["lane"], record["knot"]["n"]
        returns[lane] += n <= len(lanes[lane])
        lanes[lane][n - 1 :] = [record]
    return [it for own in lanes.values() for it in own], max(returns.values())


class WaiverRound(BackupRound):
    """The newest is lost for good, and the job goes on by `tarn recover`. Its state must have each surviving input's effect once."""

    MODE, LOSSES = "waiver", [["inputs"], ["ledger"], ["postgres"], ["positions", "ledger"], ["inputs", "ledger"], ["inputs", "postgres"]]

    def go_on_sending(self):
        """So that an input which was cut back has grown again."""
        self.load.cut_back, self.load.acknowledged = set(self.load.INPUTS), []
        self.load.is_idle, self.load.factor = False, 8
        time.sleep(4)
        self.load.factor = 1

    def remedy(self, _parts):
        self.shown, self.tables.closed, self.tables = [], True, None
        while self.job.failure and self.tally["waivers"] < 3:  # A second loss may show only when the first is given up.
            url = wait_for(self.job.status, 20)["url"]
            said = sh(f"timeout 90 {BINARIES}/tarn recover --yes --url http://{url} 2>&1", check=False)
            self.tell(f"tarn recover: {said}")
            self.tally["waivers"] += 1
            time.sleep(1.1)
            self.job.failure = None
            self.takes_a_checkpoint(time.time())

    def drain(self):
        if not self.tally["waivers"]:
            return super().drain()
        inputs, self.healed_at = self.load.finish_sending(), time.time()
        self.wait_out(lambda: (counts := self.load.counts()) and (time.sleep(8) or self.load.counts() == counts), "the output to end")
        return inputs

    def judge(self, inputs):
        if not self.tally["waivers"]:
            yield from super().judge(inputs)
            return
        yield from [f"FAILED: {self.job.failure}"] * bool(self.job.failure)
        (links, returns), (cloth, _) = (surviving(self.load.output()[it]) for it in ("links", "cloth"))
        threads = [json.loads(it) for it in inputs if not it.startswith(b"not")]
        name = lambda thread: (thread["key"], thread["side"], thread["seq"])
        names = set(map(name, threads))
        yield from check.inputs([it for it in links if it["thread"] and name(it["thread"]) in names], threads)
        yield from check.chains("links", links, lambda link: link["stamp"])
        yield from check.chains("cloth", cloth, lambda piece: piece["branches"][0]["knot"]["sum"] - piece["branches"][1]["knot"]["sum"])
        yield from check.timers(links)
        if Counter(it["knot"]["sum"] for it in links) != Counter(it["branches"][0]["link"]["sum"] for it in cloth):
            yield "diamond: the cloth is not made of the links that survive"
        if returns > self.tally["waivers"]:
            yield f"links: a lane went back {returns} times, for {self.tally['waivers']} waivers"
