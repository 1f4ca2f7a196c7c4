"""Checks many random jobs against DuckDB, on all cores. Run it in python/tests."""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from . import cases, upgrades

SEEDS_EACH = 20

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1000, help="how many jobs to run")
    parser.add_argument("--upgrades", action="store_true", help="edit each job twice while it runs")
    arguments = parser.parse_args()
    check = upgrades.check if arguments.upgrades else cases.check
    seeds, totals = range(arguments.first, arguments.first + arguments.seeds), Counter[str]()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for complaints, counts in pool.map(
            check, [seeds[at : at + SEEDS_EACH] for at in range(0, len(seeds), SEEDS_EACH)]
        ):
            totals += counts + Counter(failed_jobs=len(complaints))
            for complaint in complaints:
                print(complaint, end="\n\n", flush=True)
    print(f"{len(seeds)} jobs:", ", ".join(f"{count} {name.replace('_', ' ')}" for name, count in totals.items()))
    sys.exit(totals["failed_jobs"] > 0)
