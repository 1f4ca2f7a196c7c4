"""Rounds that repeat one sequence of faults, which a storm would seldom draw."""

import shutil
import signal
import time

from world import HUB, PYTHON_LOOM, call, sh, wait_for

import launcher
from forgotten import ForgottenRound
from heavy import LeapRound
from launcher import LauncherRound
from records import LostRecordRound
from rounds import Round
from singly import SingleRound, between, paused
from stand_ins import StandInRound


class DeposedRound(LostRecordRound):
    """The leader alone loses S3. Soon after a spare has replaced it, it finds S3 again and etcd is lost, and later every disk."""

    MODE = "deposed"

    def adjust(self, it, flags):
        super().adjust(it, flags)
        it |= dict(apart=True, coordinators=self.draw.choice([2, 3]), rate=80, large=0.002, job="loom")
        flags |= {"checkpoint-interval": "2s", "cut-interval": "200ms", "silence": "500ms"}

    def storm(self):
        job, stores, draw, is_emptied = self.job, self.stores, self.draw, self.draw.random() < 0.5
        if not self.wait_out(self.is_well, "the job to start") or not self.operate("checkpoint")[0]:
            return
        is_emptied or stores.copy_etcd()
        leader, how = wait_for(job.leader, 30), (draw.choice(["both", "in", "out"]), draw.choice(["drop", "reset"]))
        self.tell(f"{leader} is cut from S3, {how}")
        self.note_fault("cut the leader from S3")
        with self.network.cut([it.node for it in leader], [stores.s3], *how):
            if not wait_for(lambda: job.leader() not in ([], leader), 120):
                self.breaches.append("stall: a leader without S3 kept the lead for 120 s")
                return
            self.tell(f"{job.leader()} leads")
            time.sleep(draw.choice([0, 0.3, 5]))
        time.sleep(draw.choice([0, 1, 4]))
        began = time.time()
        self.tell("etcd is emptied" if is_emptied else "etcd is put back")
        self.note_fault("empty_etcd" if is_emptied else "restore_etcd")
        stores.empty_etcd() if is_emptied else stores.restore_etcd()
        wait_for(stores.etcd_is_whole, 60, 0.3)
        self.follow_the_refusal()
        self.excused.append((began, time.time(), True))
        self.note_fault("wipe_everything")
        self.wipe_everything()
        self.tally["restores"] += 1
        time.sleep(1.1)


class MendedRound(LostRecordRound):
    """After a storm every process is killed. Those of other code start one by one, the coordinators first, and none may be refused."""

    MODE = "mended"

    def adjust(self, it, flags):
        super().adjust(it, flags)
        it |= dict(job="loom", coordinators=3, groups=["processes", "network", "disks"], rate=80)

    def storm(self):
        job = self.job
        if not self.wait_out(self.is_well, "the job to start"):
            return
        Round.storm(self)
        self.healed.set()
        [thread.join() for thread in self.threads]
        job.retire(job.processes)
        time.sleep(1.1)
        self.forget_state_ahead_of_output()
        self.tell("every process starts anew with other code")
        self.note_fault("mend the code")
        program = job.program  # Other arguments are other code.
        job.program = lambda level: [word.replace(":", ":0") if str(word).startswith(HUB) else word for word in program(level)]
        for process in sorted(job.make(job.parallelism), key=lambda it: it.role):
            job.add([process])
            time.sleep(self.draw.choice([0, 0.1, 1, 3]))


class ReturnRound(SingleRound):
    """A worker is paused or killed, and returns. Then another is killed, so that the rows of the first reach the output."""

    MODE = "returns"

    def adjust(self, it, flags):
        super().adjust(it, flags)
        it |= dict(hosts=it["tolerate"] + 2, doubled=0, parallelism=4, ballast=500, large=0.002, rate=120, renames=False, clocks=False)
        flags |= {"memory": self.draw.choice(["16MiB", "256MiB"]), "silence": "1s", "rebuild-rate": "200MiB/s"}

    def storm(self):
        job, draw = self.job, self.draw
        counts = lambda name: {it["name"]: it["counters"].get(name, 0) for it in wait_for(job.status, 20)["workers"]}
        received = lambda node: int(sh(f"ip netns exec {node.name} cat /sys/class/net/cable/statistics/rx_bytes"))
        self.load.factor = 6
        time.sleep(12)
        self.load.factor, deadline = 1, time.time() + self.options.seconds
        while time.time() < deadline and not job.failure and wait_for(self.is_settled, 90):
            (worker, other), how, seconds = draw.sample(job.workers(), 2), draw.choice(["pause", "pause", "kill"]), draw.choice([2, 4, 8])
            rollbacks, began = job.status().get("rollbacks", 0), time.time()
            self.tell(f"{how} {worker} for {seconds} s")
            self.note_fault(how)
            with paused([worker]) if how == "pause" else job.down([worker]):
                time.sleep(seconds)
                copied, before = counts("copied_bytes"), received(worker.node)
            wait_for(self.is_settled, 90)
            sent = sum(max(0, count - copied.get(name, count)) for name, count in counts("copied_bytes").items() if name != worker.alias)
            held = sum(counts("primary_bytes").values())
            print(f"    {how} for {seconds} s: of {held} bytes, anybody was then copied {sent}; its own link carried {received(worker.node) - before}")
            self.struck.append((f"{how} a worker", worker, began, time.time()))
            self.tell(f"kill {other}")
            self.note_fault("kill")
            with job.down([other]):
                time.sleep(2)
            wait_for(self.is_settled, 90)
            self.broken += [f"rollback: {how} {worker}, and then kill {other}"] * (job.status().get("rollbacks", 0) > rollbacks)


class ElectionRound(SingleRound):
    """etcd's own leader fails together with a host, which may be the job's leader's."""

    MODE = "elections"

    def etcd_leader(self):
        answers = {it: call(self.stores.endpoint(it), "POST", "/v3/maintenance/status", {}, 10)[1] for it in self.stores.members}
        return next((it for it, answer in answers.items() if answer.get("leader") == answer["header"]["member_id"]), None)

    def choices(self):
        job, stores, member = self.job, self.stores, wait_for(self.etcd_leader, 20)
        for name, hosts in ("a host", [self.draw.choice(self.hosts)]), ("the leader's host", [it.node for it in job.leader()]):
            pausing = between(lambda: stores.signal(member, signal.SIGSTOP), lambda: stores.signal(member, signal.SIGCONT))
            yield f"pause etcd's leader and kill {name}", (member, hosts), [pausing, job.down(job.on(hosts))]
            cutting = self.network.cut([member], [it for it in stores.members if it is not member])
            yield f"cut etcd's leader from the others and pause {name}", (member, hosts), [cutting, paused(job.on(hosts))]


class TradeRound(ElectionRound):
    """A paused worker returns, and etcd loses its leader at the first epoch after a lull, which mostly plans the trades."""

    MODE = "trades"

    def choices(self):
        worker, member = self.draw.choice(self.job.workers()), wait_for(self.etcd_leader, 20)
        url = wait_for(self.job.status, 20)["url"]
        epoch = lambda: call(url, "GET", "/status")[1].get("epoch", 0)
        def strike():
            with paused([worker]):
                time.sleep(3)
            wait_for(lambda: len(self.job.status().get("workers", [])) == len(self.job.workers()), 10, 0.01)
            for _ in range(20):
                before, began = epoch(), time.time()
                if not wait_for(lambda: epoch() > before, 8, 0.001) or time.time() - began > 0.4:
                    break
            self.stores.signal(member, signal.SIGSTOP)
            self.tell(f"{member} is paused in epoch {epoch()}, after {self.job.status().get('handovers')} handovers")
        yield "pause etcd's leader as a worker returns", (member, worker), [between(strike, lambda: self.stores.signal(member, signal.SIGCONT))]


class EditedRound(LauncherRound):
    """The script of a Python job is spoiled or deleted once `tarn run` has started it, and stays so through the storms."""

    MODE, QUICK = "edited", [it for it in LauncherRound.QUICK if it not in (launcher.end_launcher, launcher.lose_power)]

    def adjust(self, it, flags):
        it |= dict(python=True, groups=["processes", "network"], early=False, rate=80)

    def begin(self, it, flags, program):
        self.script = shutil.copy(PYTHON_LOOM[1], self.folder)
        super().begin(it, flags, lambda level: [self.script if word == PYTHON_LOOM[1] else word for word in program(level)])

    def storm(self):
        if self.wait_out(self.is_well, "the job to start"):
            self.note_fault("edit the script")
            (self.folder / "loom.py").write_text("raise SystemExit(3)\n")
            self.tally["recoveries"] and (self.folder / "loom.py").unlink()
            super().storm()


AIMED = {it.MODE: it for it in (DeposedRound, MendedRound, ReturnRound, ElectionRound, TradeRound, ForgottenRound, LeapRound, EditedRound, StandInRound)}
