#!/usr/bin/env python3
"""Adds up the results.jsonl of the campaigns in the given folders, by the promises of ../promises.md."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

# A breach begins with the name of the check that found it.
CHECKS = {
    "P1 P56-P58 P60 P61 P64 P86 P89 P97 P194 P195 P197 P198 exactly once": ("inputs", "rejects", "missing", "wrong", "input"),
    "P2 P4 P5 P7 P9 P10 P65 P68 P71 P74 P181 P183 P186 P199 one history, in order": ("links", "branches", "cloth", "diamond", "state", "order"),
    "P2 P47 what readers saw stands": ("readers",),
    "P3 P18-P21 P26-P28 output resumes before healing": ("stall", "rivalry"),
    "P8 tarn state stands": ("tarn state",),
    "P22 no rollback within tolerate": ("rollback",),
    "P24 P25 P38 P40 P48 P53 the job recovers by itself": ("STUCK", "FAILED", "refused", "crash", "panic"),
    "P29 lookups": ("lookups",),
    "P34 clocks and timers": ("clock", "timers"),
    "P35 no late records": ("late",),
    "P49 tables": ("tables",),
    "P73 savepoints": ("savepoint",),
    "P85 P87 one answer to each request": ("serving",),
    "P92 P93 edits": ("edit",),
    "P96 backfills": ("backfill",),
    "P99 exact counts": ("counts",),
    "P166 no write for a step that was taken back": ("writes",),
    "P161 P190 tables that are loaded again": ("reload",),
    "P191 P192 models": ("model",),
    "the checker and the rig themselves": ("checker", "the rig"),
}


def summarize(folders):
    rounds = [json.loads(line) for folder in folders for file in Path(folder).glob("results.jsonl") for line in file.read_text().splitlines()]
    totals, waits = defaultdict(Counter), defaultdict(list)
    for it in rounds:
        totals[it["mode"]].update(it["tally"])
        [waits[it["mode"], name].append(wait) for name, wait in it["waits"]]
    for mode, tally in totals.items():
        print(f"{mode}: " + ", ".join(f"{count} {name}" for name, count in tally.items() if count and not name.startswith("aimed")))
    for (mode, name), own in sorted(waits.items()):
        if mode == "singly" or max(own) > 20:
            print(f"  {mode}, {name}: the worst wait was {max(own):.1f} s; over 2 s in {sum(it > 2 for it in own)} of {len(own)}")
    for promises, names in CHECKS.items():
        seeds = [it["seed"] for it in rounds if any(breach.startswith(names) and breach.split(":")[0].split()[0] in " ".join(names).split() for breach in it["breaches"])]
        print(f"{promises}: " + (f"BROKEN in rounds {seeds}" if seeds else "no breach"))
    return [it["seed"] for it in rounds if it["breaches"]]


if __name__ == "__main__":
    sys.exit(bool(summarize(sys.argv[1:])))
