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


def lose_whole_copies(run: "LargeRound", draw: random.Random) -> None:
    """The primary of a large task goes with its whole standby, so that only a thin one is left."""
    index = draw.randrange(2)

    def is_whole_copy(task: dict[str, Any]) -> bool:
        return LARGE_STAGE in task["stages"] and task["index"] == index and not task.get("thin")

    wait_for(lambda: run.is_well() or run.healed.is_set(), 10)
    victims = workers_with(run, lambda worker: any(map(is_whole_copy, worker["tasks"])))
    run.tally["losses of all whole copies"] += run.is_well() and len(victims) == 2
    run.strike(strike_a_lender, random.Random(draw.random()))
    faults.kill(run, draw, victims, 8, ("empty", "empty", "old", "damaged"))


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
        it.__name__: (it, 40, "wide") for it in (lose_whole_copies, strike_a_lender, slow_the_store)
    }

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"job": "loom", "rate": 120, "ballast": 1500, "stripes": self.draw.choice([1, 20]), "gap": 4}
        it |= {"hosts": 5, "doubled": 0, "tolerate": 2, "early": False, "switches": False, "tables": False}
        flags |= {"memory": "16MiB", "rebuild-rate": "4MiB/s", "second-standby": "thin", "checkpoint-interval": "5s"}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        super().begin(it, flags, program, *surroundings)
        self.peaks: Counter[tuple[str, int]] = Counter()
        background(self.watch_counters)

    def watch_counters(self) -> None:
        while not self.is_over:
            for worker in self.job.status().get("workers", []):
                seen = {name: worker["counters"].get(name, 0) for name in (*COUNTERS, "wrong_lent_reads")}
                seen["thin standbys"] = sum(bool(task.get("thin")) for task in worker["tasks"])
                self.peaks |= Counter({(name, worker["pid"]): count for name, count in seen.items()})
            time.sleep(0.1)

    def storm(self) -> None:
        if not self.tally["faults"] and self.wait_out(self.is_well, "the job to start"):
            self.load.factor = 8
            wait_for(lambda: self.load.count("cloth") > 2 * KEYS, 90)
            self.load.factor = 1
            self.operate("checkpoint")
        super().storm()

    def judge(self, inputs: list[bytes]) -> Iterator[str]:
        """A round in which nothing was thin or lent has not checked what it is for."""
        yield from super().judge(inputs)
        for (name, _), count in self.peaks.items():
            self.tally[name] += count
        yield from (
            f"the rig: the round had no {name}" for name in (*COUNTERS, "thin standbys") if not self.tally[name]
        )
