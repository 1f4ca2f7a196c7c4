"""When each machine finished each phase of a run, and the least time that the phase could take."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field

from payments import by_sink_host, due_in
from record import Json, Run, Span, quantile

# What a payment costs a model of Kestrel that is written by hand for one thread.
MODEL_SECONDS = 1.38e-6
MILESTONE = re.compile(r"task (\d+): (Gathered|Replayed|Sealed|FirstCommit)")
UPLOAD = re.compile(r"checkpoint (\S+): a part of (\d+) bytes is uploaded")


@dataclass
class Phase:
    name: str
    began_at: float
    # How long each machine took.
    times: dict[str, float]
    limit: float
    # The same for each of its milestones.
    milestones: dict[str, dict[str, float]] = field(default_factory=dict)
    # What the machines' shares of time are taken over, if not the time until 90% had finished.
    span: Span | None = None


@dataclass(frozen=True)
class Floor:
    """What the control measured, in seconds: a payment's way through Kafka alone, and what that is made of."""

    path: float
    write: float
    round_trip: float

    @staticmethod
    def of(control: Run, span: Span) -> "Floor":
        payments = due_in(control, span)
        path, write = quantile((it.wait for it in payments), 0.5), quantile((it.leg(0) for it in payments), 0.5)
        return Floor(path, write, control.round_trip("relay", span))

    @property
    def appointment(self) -> float:
        """Storing an assignment, telling it, gathering and asking for frames; then sealing, and a first commit."""
        return 4 * self.round_trip + 2 * self.write


def _milestones(run: Run, began_at: float, until: float) -> dict[str, dict[str, float]]:
    """For each, when each host's last task reached it. Only tasks that were appointed meanwhile count."""
    stages = [vertex["stages"] for vertex in run.status_at(until)["vertices"] for _ in range(vertex["parallelism"])]
    reached: dict[str, dict[str, float]] = {}
    appointed = set()
    for event in run.events:
        if began_at <= event.at < until and (match := MILESTONE.match(event.text)):
            task, milestone = int(match[1]), match[2]
            if milestone == "Gathered":
                appointed.add((task, event.host))
            # A sink of rejects first commits whenever it has one.
            if (task, event.host) in appointed and (milestone != "FirstCommit" or "decide" in stages[task]):
                reached.setdefault(milestone, {})[event.host] = event.at - began_at
    return reached


def _recoveries(run: Run) -> list[Json]:
    """Each leader remembers only its own. A host's workers may be evicted one by one, which counts as one."""
    known = {it["at_unix_ms"]: it for _, status in run.statuses for it in status["recoveries"]}
    merged: list[Json] = []
    for at, recovery in sorted(known.items()):
        if merged and merged[-1]["kind"] == recovery["kind"] == "takeover" and at < merged[-1]["at_unix_ms"] + 1000:
            merged[-1]["tasks"] += recovery["tasks"]
        else:
            merged.append(dict(recovery))
    return merged


def start(run: Run, floor: Floor) -> Phase:
    """It ends on a machine when its last primary is live. The limit adds two round trips, in which to join."""
    reached = _milestones(run, run.opened_at, run.steps[0][1][0])
    lines = {"Listening": "is listening at", "Connected": "connected to coordinator"}
    first = {
        name: {it.host: it.at - run.opened_at for it in run.events if words in it.text and it.at < run.steps[0][1][0]}
        for name, words in lines.items()
    }
    milestones = first | reached
    times = {host: max(it.get(host, 0.0) for it in milestones.values()) for host in first["Listening"]}
    return Phase("start", run.opened_at, times, 2 * floor.round_trip + floor.appointment, milestones)


def path(run: Run, span: Span, floor: Floor) -> Phase:
    """Three hops, and one write of the decisions, on top of the control."""
    limit = floor.path + 1.5 * floor.round_trip + floor.write
    return Phase("a payment's path", span[0], by_sink_host(run, span), limit, span=span)


def _checkpoints(run: Run) -> dict[str, float]:
    """When each complete one began."""
    told = (status for _, status in run.statuses if status["last_checkpoint"])
    return {status["checkpoint"]: status["last_checkpoint"]["at_unix_ms"] / 1000 for status in told}


def checkpoints(run: Run, span: Span) -> Iterator[Phase]:
    """The limit is the checkpoint's size, at the best rate at which any of the store's disks was written."""
    stores = run.machines("s3")
    seconds = [(at, at) for at in range(int(span[0]), int(span[1]))]
    best = max(run.rate(host, it, lambda it: it["totals"]["disk_written_bytes"]) for host in stores for it in seconds)
    for name, began_at in _checkpoints(run).items():
        parts = [(it, int(match[2])) for it in run.events if (match := UPLOAD.match(it.text)) and match[1] == name]
        if parts and span[0] <= began_at and parts[-1][0].at <= span[1]:
            times, size = {it.host: it.at - began_at for it, _ in parts}, sum(size for _, size in parts)
            yield Phase(f"checkpoint of {size / 1e9:.1f} GB", began_at, times, size / max(best * len(stores), 1))


def recoveries(run: Run, floor: Floor) -> Iterator[Phase]:
    """Each counts from the leader's decision, and ends on a machine when its last new primary has sealed or committed.

    A rollback's limit adds the payments since its checkpoint, at the model's cost and on all of the workers' cores.
    """
    known = _recoveries(run)
    ends = [it["at_unix_ms"] / 1000 for it in known[1:]] + [float("inf")]
    cores = sum(run.readings[host][0]["cores"] for host in run.machines("worker"))
    for recovery, until in zip(known, ends, strict=False):
        began_at, limit = recovery["at_unix_ms"] / 1000, floor.appointment
        if recovery["kind"] == "rollback":
            restored = _checkpoints(run).get(run.status_at(began_at)["checkpoint"], run.steps[0][1][0])
            limit += (began_at - restored) * run.steps[-1][0] * MODEL_SECONDS / cores
        milestones = _milestones(run, began_at, until)
        hosts = {host for it in milestones.values() for host in it}
        times = {host: max(it.get(host, 0.0) for it in milestones.values()) for host in hosts}
        second = began_at - run.steps[0][1][0]
        if times and second >= 0:
            name = f"{recovery['kind']} of {recovery['tasks']} tasks at {second:.0f} s"
            yield Phase(name, began_at, times, limit, milestones)
