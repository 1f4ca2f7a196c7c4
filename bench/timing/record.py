"""What a run of `tarn-bench fleet --record` has left: the judge's record, and the workers' logs."""

import gzip
import json
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# From when and until when, in seconds by the judge's clock.
Span = tuple[float, float]
LOG_LINE = re.compile(r"(\d{4}-\S+Z) +\w+ \S+: (.*)")


def quantile(figures: Iterable[float], share: float) -> float:
    ordered = sorted(figures)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def mean(figures: Iterable[float]) -> float:
    listed = list(figures)
    return sum(listed) / len(listed) if listed else float("nan")


def lines_of(path: Path) -> Iterator[str]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        yield from file


@dataclass(frozen=True)
class Event:
    """A line of a worker's log."""

    at: float
    host: str
    text: str


@dataclass(frozen=True)
class Payment:
    partition: int
    was_looked_up: bool
    # When it was due, acknowledged, stamped, at its merchant, and seen.
    times: tuple[float, ...]

    @property
    def wait(self) -> float:
        return self.times[-1] - self.times[0]

    def leg(self, number: int) -> float:
        return self.times[number + 1] - self.times[number]


class Run:
    def __init__(self, folder: Path) -> None:
        self.readings: dict[str, list[Json]] = defaultdict(list)
        self.statuses: list[tuple[float, Json]] = []
        self.payments: list[Payment] = []
        self.steps: list[tuple[int, Span]] = []
        self.report: Json = {}
        records = sorted(folder.rglob("record.jsonl*"))
        if len(records) != 1:
            raise SystemExit(f"{folder} has {len(records)} files named record.jsonl, but must have one run's")
        for line in lines_of(records[0]):
            self._take(json.loads(line))
        if not self.steps:
            raise SystemExit(f"{records[0]} ends before the load did")
        self.offsets = {host: self._offset(host) for host in self.readings}
        logs = {path.name.removesuffix(".gz"): path for path in folder.rglob("worker-*.log*")}
        self.events = sorted((it for path in logs.values() for it in self._events(path)), key=lambda it: it.at)

    def _take(self, line: Json) -> None:
        at = line.pop("at_us") / 1e6
        [(kind, entry)] = line.items()
        if kind == "opening":
            self.opened_at = at
            self.hosts: dict[str, list[str]] = entry["hosts"]
            self.replicas: dict[str, list[list[int]]] = entry["replicas"]
        elif kind == "reading":
            self.readings[entry["host"]].append(entry | {"at": at})
        elif kind == "status":
            self.statuses.append((at, entry))
        elif kind == "traces":
            for it in entry:
                times = tuple(it[name] / 1e6 for name in ["due_us", "acknowledged_us", "t_in", "t_merchant", "seen_us"])
                self.payments.append(Payment(it["partition"], it["was_looked_up"], times))
        elif kind == "steps":
            self.steps = [(rate, (begin / 1e6, end / 1e6)) for rate, begin, end in entry]
        elif kind == "report":
            self.report = entry

    def _offset(self, host: str) -> float:
        echoes = [(it["echo"]["round_trip_us"], it["echo"]["offset_us"]) for it in self.readings[host] if it["echo"]]
        return quantile((offset for _, offset in sorted(echoes)[:9]), 0.5) / 1e6 if echoes else 0.0

    def _events(self, path: Path) -> Iterator[Event]:
        host = self.hosts["worker"][int(re.findall(r"\d+", path.name)[0]) - 1]
        for match in filter(None, map(LOG_LINE.match, lines_of(path))):
            yield Event(datetime.fromisoformat(match[1]).timestamp() + self.offsets.get(host, 0.0), host, match[2])

    def machines(self, role: str) -> list[str]:
        return [host for host in dict.fromkeys(self.hosts[role]) if host in self.readings]

    def during(self, host: str, span: Span) -> list[Json]:
        """The readings that cover `span`, from the last before it to the first after it."""
        readings = self.readings[host]
        first, last = (bisect_left(readings, at, key=lambda it: it["at"]) for at in span)
        return readings[max(first - 1, 0) : last + 1]

    def rate(self, host: str, span: Span, total: Callable[[Json], float | None]) -> float:
        """How fast a running total grew. Where it fell, its process was new, and that interval is left out."""
        totals = [(it["at_us"] / 1e6, total(it)) for it in self.during(host, span)]
        known = [(at, figure) for at, figure in totals if figure is not None]
        growths = [(b[0] - a[0], b[1] - a[1]) for a, b in zip(known, known[1:], strict=False) if b[1] >= a[1]]
        return sum(growth for _, growth in growths) / max(sum(time for time, _ in growths), 1e-9)

    def stall(self, host: str, span: Span) -> float:
        return max((float(it["stall_us"]) for it in self.during(host, span)[1:]), default=0.0) / 1e6

    def round_trip(self, role: str, span: Span, share: float = 0.5) -> float:
        readings = (it for host in self.machines(role) for it in self.during(host, span))
        return quantile((it["echo"]["round_trip_us"] / 1e6 for it in readings if it["echo"]), share)

    def status_at(self, at: float) -> Json:
        """The last before then, or else the first."""
        return self.statuses[max(bisect_left(self.statuses, at, key=lambda it: it[0]) - 1, 0)][1]

    def counters(self, span: Span) -> dict[str, dict[str, float]]:
        """For each host, how fast the sum of each counter of its workers grew."""
        within = [(at, status) for at, status in self.statuses if span[0] <= at <= span[1]]
        rates: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        if len(within) > 1:
            before = {(it["name"], it["pid"]): it["counters"] for it in within[0][1]["workers"]}
            for worker in within[-1][1]["workers"]:
                for name, first in before.get((worker["name"], worker["pid"]), {}).items():
                    # A worker that is being let in again has no counters.
                    growth = worker["counters"].get(name, first) - first
                    rates[worker["host"]][name] += growth / (within[-1][0] - within[0][0])
        return rates
