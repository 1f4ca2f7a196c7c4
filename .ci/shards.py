"""Deals a long suite's tests into shards, by the time that each took in an earlier run."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path

from steps import LOGS, SKIP_CLUSTER, Step

# A line has a suite, a test or `-` for the whole suite, and seconds. Stale lines cost only time.
RECORDED = Path(__file__).with_name("times.txt")
MEASURED = LOGS / "times.txt"
WHOLE_SUITE = "-"
UNKNOWN_S = 10.0
# Shorter shards end closer together, but each starts its own servers and ends with idle cores.
SHARD_CORE_S = {4: 500, 8: 2200}

TIMES = {(suite, test): float(s) for suite, test, s in map(str.split, RECORDED.read_text().splitlines())}


@dataclass
class Dealing:
    """How to list a suite's tests, run some of them, and read their times."""

    list_flags: list[str]
    # It finds each name in the list.
    listed: str
    # They go before the names.
    run_flags: list[str]
    # It finds `test` and `seconds` in a shard's log. A test may have several parts.
    timed: str
    cores_each: int = 1
    # Each of these must keep up with a load, and so gets a shard to itself.
    loners: tuple[str, ...] = ()


@dataclass
class Suite:
    whole: Step
    dealing: Dealing | None = None
    # The steps that run it, each with the seconds that it is expected to take.
    shards: list[tuple[Step, float]] = field(default_factory=list)

    def __post_init__(self) -> None:
        flags = self.dealing.list_flags if self.dealing else []
        self.listing = replace(
            self.whole, name=f"list-{self.whole.name}", command=[*self.whole.command, *flags], cores=1
        )

    def deal(self) -> None:
        """Puts each test that the listing has found in exactly one shard."""
        name, dealing = self.whole.name, self.dealing
        if not dealing:
            self.shards = [(self.whole, TIMES.get((name, WHOLE_SUITE), UNKNOWN_S))]
            return
        tests = sorted(set(re.findall(dealing.listed, self.listing.output(), re.MULTILINE)))
        assert tests, f"{self.listing.log} names no test"
        known = [TIMES[name, test] for test in tests if (name, test) in TIMES] or [UNKNOWN_S]
        core_s = {test: TIMES.get((name, test), sum(known) / len(known)) * dealing.cores_each for test in tests}
        loners = [test for test in tests if test in dealing.loners]
        core_s |= {test: core_s[test] / dealing.cores_each * self.whole.cores for test in loners}
        others = sorted((test for test in tests if test not in loners), key=lambda test: -core_s[test])
        count = 1 if SKIP_CLUSTER else math.ceil(sum(core_s[test] for test in others) / SHARD_CORE_S[self.whole.cores])
        hands: list[list[str]] = [[] for _ in range(max(count, 1))]
        for test in others:
            min(hands, key=lambda hand: sum(core_s[held] for held in hand)).append(test)
        # A shard that was given no names would run every test.
        for number, hand in enumerate(filter(None, hands + [[test] for test in loners]), start=1):
            shard = replace(self.whole, name=f"{name}.{number}", command=self.whole.command + dealing.run_flags + hand)
            self.shards.append((shard, sum(core_s[test] for test in hand) / self.whole.cores))

    def measure(self) -> dict[str, float]:
        """The seconds of each test, or of the whole. A failure may have taken any time, and so is left out."""
        seconds: dict[str, float] = defaultdict(float)
        for shard in [shard for shard, _ in self.shards if shard.has_passed]:
            if self.dealing:
                for found in re.finditer(self.dealing.timed, shard.output(), re.MULTILINE):
                    seconds[found["test"]] += float(found["seconds"])
            else:
                seconds[WHOLE_SUITE] = shard.seconds
        return seconds


def longest_first(suites: list[Suite]) -> list[Step]:
    """Wide shards go before the others, since later they would wait for cores to come free together."""
    shards = [shard for suite in suites for shard in suite.shards]
    return [step for step, seconds in sorted(shards, key=lambda shard: (-shard[0].cores, -shard[1]))]


def record_times(suites: list[Suite]) -> None:
    """Leaves a file that can replace `times.txt`. Suites that failed or did not run keep their lines."""
    passed = {suite.whole.name for suite in suites if suite.shards and all(it.has_passed for it, _ in suite.shards)}
    times = {key: seconds for key, seconds in TIMES.items() if key[0] not in passed}
    times |= {(suite.whole.name, test): seconds for suite in suites for test, seconds in suite.measure().items()}
    MEASURED.write_text("".join(f"{suite} {test} {s:.1f}\n" for (suite, test), s in sorted(times.items())))
