#!/usr/bin/env python3
"""Draws scaling.png from scaling.jsonl. It needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
# Each run's label, and which of its steps to draw: not a ladder's warm-up, nor a step with faults.
CURVES = {
    "16 machines, ladder": ("16, earlier", slice(1, None)),
    "64 machines, ladder": ("64, earlier", slice(1, None)),
    "64 machines, parallelism 512": ("64, earlier, parallelism 512", slice(1, None)),
    "16 machines, defaults": ("16, no checkpoint completed", slice(2)),
    "64 machines, defaults": ("64", slice(2)),
}
PANELS = {
    "p99 wait, ms (dashed: median)": lambda step: step["p99_wait_ms"],
    "cores for each worker": lambda step: step["worker_cores"]["mean"],
    "packets a second for each worker": lambda step: step["worker_packets_per_second"]["mean"],
}

runs = {run["run"]: run for run in map(json.loads, (HERE / "scaling.jsonl").open())}
figure, panels = plt.subplots(1, len(PANELS), figsize=(12, 3.6), layout="constrained")
for number, (name, (label, drawn)) in enumerate(CURVES.items()):
    steps, colour = runs[name]["steps"][drawn], f"C{number}"
    rates = [step["rate"] / runs[name]["worker_machines"] / 1000 for step in steps]
    for panel, measure in zip(panels, PANELS.values()):
        panel.plot(rates, list(map(measure, steps)), "o-", color=colour, label=label)
    panels[0].plot(rates, [step["p50_wait_ms"] for step in steps], "--", color=colour)
for panel, title in zip(panels, PANELS):
    panel.set(title=title, xlabel="thousand payments a second for each machine", xlim=0, ylim=0)
    panel.grid(alpha=0.3)
panels[0].set_ylim(0, 2500)
panels[2].set_ylim(0, 6500)
panels[2].legend(loc="lower right")
figure.savefig(HERE / "scaling.png", dpi=90)
