"""What `make test` does: it compiles everything, and then runs every suite, or only those that the arguments name.

The two stages never overlap, and no two suites share a core, because Tarn rightly replaces a worker that is starved.
`journal/continuous-integration.md` has the figures.
"""

import os
import sys
import time

import builds
import disk
import shards
import suites
from steps import CORES, LOGS, SKIP_CLUSTER, Runner, Step


def choose(words: list[str]) -> list[str]:
    """A word names a suite, a check, or a package for all its suites."""
    known = [*suites.NAMES, *(step.name for step in builds.CHECKS)]
    named = {word: [name for name in known if word in (name, name.split("/")[0])] for word in words}
    if unknown := [word for word, names in named.items() if not names]:
        sys.exit(f"there is no suite {unknown[0]}; choose among these:\n" + "\n".join(sorted(known)))
    return [name for names in named.values() for name in names] or known


def check(runner: Runner, names: list[str]) -> None:
    needed = [need for name in names if name in suites.NAMES for need in suites.needs(name)]
    runner.run(builds.stage(needed + [step for step in builds.CHECKS if step.name in names]))
    if not needed or not all(step.has_passed for step in needed):
        return
    chosen = suites.stage(names)
    # Otherwise the suites' first syncs would wait behind gigabytes from the compiler.
    runner.run([Step("sync", ["sync", "--file-system", "target"]), *(it.listing for it in chosen if it.dealing)])
    for suite in chosen:
        if not suite.dealing or suite.listing.has_passed:
            suite.deal()
    steps = shards.longest_first(chosen)
    for step in steps if SKIP_CLUSTER else []:
        step.cores = len(CORES)
    runner.run(steps)
    shards.record_times(chosen)


def main() -> None:
    if os.geteuid() != 0 and not SKIP_CLUSTER:
        sys.exit("the cluster cases need root; `make test SKIP_CLUSTER=1` leaves them out")
    names = choose(sys.argv[1:])
    disk.check_room()
    for log in LOGS.glob("*.log"):
        log.unlink()
    runner, watch, began = Runner(), disk.Watch(), time.monotonic()
    check(runner, names)
    print("", *runner.rows, *(["the cluster cases were left out"] if SKIP_CLUSTER else []), sep="\n")
    print(f"{time.monotonic() - began:.0f} s in all, and {watch.peak_gb():.1f} GB more of the disk at the peak")
    print("the logs are in target/ci, and those of failures stay in target/ci/failed", flush=True)
    if runner.failed:
        sys.exit(f"FAILED: {', '.join(runner.failed)}")


if __name__ == "__main__":
    main()
