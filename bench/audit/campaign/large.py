"""Rounds in which state outgrows memory and downloads crawl, so that tasks step on what lenders and the store serve."""

import random
import time
from collections import Counter
from collections.abc import Iterator
from typing import Any

import faults
from heavy import HeavyRound, Settings
from job import Process
from world import background, wait_for

LARGE_STAGE, KEYS = "plain", 4999
COUNTERS = ("lazy_starts", "borrowed_reads", "lent_reads")


def workers_with(run: "LargeRound", is_wanted: Any) -> list[Process]:
    names = {it["name"] for it in run.job.status().get("workers", []) if is_wanted(it)}
    return [it for it in run.job.workers() if it.alias in names]


def whole_copies(run: "LargeRound", index: int) -> list[Process]:
    def is_whole_copy(task: dict[str, Any]) -> bool:
        return LARGE_STAGE in task["stages"] and task["index"] == index and not task.get("thin")

    return workers_with(run, lambda worker: any(map(is_whole_copy, worker["tasks"])))


def lose_whole_copies(run: "LargeRound", draw: random.Random) -> None:
    """The primary of a large task goes with its whole standby, so that only a thin one is left."""
    wait_for(lambda: run.is_well() or run.healed.is_set(), 10)
    victims = whole_copies(run, draw.randrange(2))
    run.tally["losses of all whole copies"] += run.is_well() and len(victims) == 2
    run.strike(strike_a_lender, random.Random(draw.random()))
    faults.kill(run, draw, victims, 8, ("empty", "empty", "old", "damaged"))


def fail_primaries_in_turn(run: "LargeRound", draw: random.Random) -> None:
    """Just after a checkpoint, whose files its standbys have yet to fetch, a large task loses one primary after another."""
    index, checkpoints = draw.randrange(2), run.job.status().get("checkpoints", 0)

    def is_primary(task: dict[str, Any]) -> bool:
        return LARGE_STAGE in task["stages"] and task["index"] == index and task["role"] == "primary"

    wait_for(lambda: run.job.status().get("checkpoints", 0) > checkpoints, 6, 0.01)
    for _ in range(draw.randint(1, 3)):
        if not run.healed.is_set():
            faults.kill(run, draw, workers_with(run, lambda worker: any(map(is_primary, worker["tasks"]))), 4)
            run.sleep(draw.uniform(1, 6))


def strike_a_lender(run: "LargeRound", draw: random.Random) -> None:
    if lenders := wait_for(lambda: workers_with(run, lambda it: it["counters"].get("lent_bytes")), 8):
        time.sleep(draw.uniform(0, 1.5))
        victim, how = draw.choice(lenders), draw.choice(["kill", "pause", "cut", "spoil"])
        run.tell(f"{victim} lends: {how}")
        run.tally["lenders struck"] += 1
        if how == "cut":
            faults.cut(run, draw, [victim.node], faults.some(draw, [*run.hosts, run.stores.s3]))
        elif how == "spoil":
            run.tally["loans spoiled"] += victim.spoil_loans()
        else:
            (faults.kill if how == "kill" else faults.pause)(run, draw, [victim])


def slow_the_store(run: "LargeRound", draw: random.Random) -> None:
    """And lose some disks, so that their tasks lack files for long."""
    run.tell("S3 sends at 20 Mbit/s")
    with run.network.throttle(run.stores.s3, False, 20_000):
        run.strike(draw.choice([faults.wipe_too_many, lose_whole_copies]), random.Random(draw.random()))
        run.sleep(draw.uniform(5, 20))


class LargeRound(HeavyRound):
    """Loom keeps 60 MB in two tasks, on five hosts with 16 MiB each."""

    MODE = "large"
    FAULTS = HeavyRound.FAULTS | {
        it.__name__: (it, 40, "wide")
        for it in (lose_whole_copies, fail_primaries_in_turn, strike_a_lender, slow_the_store)
    }

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"job": "loom", "rate": 120, "ballast": 1500, "stripes": self.draw.choice([1, 20]), "gap": 4}
        it |= {"hosts": 5, "doubled": 0, "tolerate": 2, "early": False, "switches": False, "tables": False}
        flags |= {"memory": "16MiB", "rebuild-rate": "4MiB/s", "second-standby": "thin", "checkpoint-interval": "5s"}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        super().begin(it, flags, program, *surroundings)
        self.peaks: Counter[tuple[str, int]] = Counter()
        self.broken: list[str] = []
        background(self.watch_counters)

    def watch_counters(self) -> None:
        while not self.is_over:
            for worker in self.job.status().get("workers", []):
                seen = {name: worker["counters"].get(name, 0) for name in (*COUNTERS, "wrong_lent_reads")}
                seen["thin standbys"] = sum(bool(task.get("thin")) for task in worker["tasks"])
                self.peaks |= Counter({(name, worker["pid"]): count for name, count in seen.items()})
            time.sleep(0.1)

    def storm(self) -> None:
        self.prepare_storm()
        super().storm()

    def prepare_storm(self) -> None:
        if not self.tally["faults"] and self.wait_out(self.is_well, "the job to start"):
            self.touch_most_rows()
            self.operate("checkpoint")
            self.promote_a_thin_standby()

    def touch_most_rows(self) -> None:
        """A row is checked only when a record reads it."""
        self.load.factor, self.load.is_idle, due = 8, False, self.load.count("links") + 2 * KEYS
        wait_for(lambda: self.load.count("links") > due or self.job.failure, 90)
        self.load.factor = 1

    def drain(self) -> Any:
        self.touch_most_rows()
        return super().drain()

    def promote_a_thin_standby(self) -> None:
        """With no other fault but lenders whose bytes are wrong, so there must be no rollback."""
        if not self.wait_out(lambda: self.is_well() and len(whole_copies(self, 0)) == 2, "a thin standby"):
            return
        victims, rollbacks = whole_copies(self, 0), self.job.status().get("rollbacks", 0)
        self.tell(f"{victims} die, and every loan is spoiled")
        self.note_fault("promote_a_thin_standby")
        with self.network.throttle(self.stores.s3, False, 50_000), self.job.down(victims):
            for _ in range(30):
                time.sleep(0.3)
                self.tally["loans spoiled"] += sum(it.spoil_loans() for it in self.job.workers())
        self.wait_out(self.is_well, "the job to be protected again")
        if self.job.status().get("rollbacks", 0) > rollbacks:
            self.broken.append(f"rollback: {victims} died, and a thin standby was left")

    def judge(self, inputs: list[bytes]) -> Iterator[str]:
        """A round in which nothing was thin or lent has not checked what it is for."""
        yield from super().judge(inputs)
        yield from self.broken
        for (name, _), count in self.peaks.items():
            self.tally[name] += count
        yield from (
            f"the rig: the round had no {name}" for name in (*COUNTERS, "thin standbys") if not self.tally[name]
        )


class SplitRound(LargeRound):
    """The large task is doubled twice running before the first storm and again before the next, and then made one again."""

    MODE = "splits"

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"parallelism": 1, "ballast": 2000, "groups": ["processes", "disks", "wide"]}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        super().begin(it, flags, lambda level: [*program(level), "--rescales"], *surroundings)

    def prepare_storm(self) -> None:
        super().prepare_storm()
        for parallelism in [2, 4] if self.job.parallelism == 1 else [1 if self.job.parallelism == 8 else 8]:
            if self.operate("stop")[0]:
                self.tell(f"from parallelism {self.job.parallelism} to {parallelism}")
                faults.replace_all(self, parallelism)
                self.aim(self.draw, "reshaping")
                self.wait_out(lambda: self.job.status().get("state") == "running", "the job to run")
                self.tally["stops"] += 1
