"""What machines did with their time."""

from collections.abc import Callable

from record import Json, Run, Span, mean, quantile

SHARES = ["computing", "sending", "disk", "stolen", "idle"]


def of_threads(kind: str, field: str, thread: str | None = None) -> Callable[[Json], float | None]:
    """A reading's total for the processes whose names begin with `kind`."""

    def total(reading: Json) -> float | None:
        processes = [it for name, it in reading["processes"].items() if name.startswith(kind)]
        sums = (it for process in processes for name, it in process["threads"].items() if thread in (None, name))
        return sum(it[field] for it in sums) if processes else None

    return total


def shares_of(run: Run, host: str, span: Span, kind: str) -> list[float]:
    """Of its cores' time, as in SHARES. Sending is all but the process's own code: the kernel, and any tunnel."""
    capacity = run.readings[host][0]["cores"] * 1e6
    busy, disk, stolen, own = (
        run.rate(host, span, total) / capacity
        for total in [
            lambda it: it["cpu_us"],
            lambda it: it["totals"]["disk_wait_us"],
            lambda it: it["stolen_us"],
            of_threads(kind, "user_us"),
        ]
    )
    own = min(own, busy)
    return [own, busy - own, disk, stolen, max(1 - busy - disk - stolen, 0)]


def shares(run: Run, hosts: list[str], span: Span, kind: str = "worker") -> str:
    each = [shares_of(run, host, span, kind) for host in hosts]
    return ", ".join(f"{100 * mean(column):.0f}" for column in zip(*each, strict=True))


def retransmissions(run: Run, host: str, span: Span) -> float:
    return run.rate(host, span, lambda it: it["totals"]["tcp_retransmissions"])


def condition(run: Run, host: str, span: Span) -> str:
    """What may have made it slow."""
    own, other, _, stolen, _ = shares_of(run, host, span, "")
    return (
        f"{host}: {own + other:.0%} busy, {stolen:.0%} stolen, stood still for {1000 * run.stall(host, span):.0f} ms, "
        f"resent {retransmissions(run, host, span):.0f} segments a second"
    )


def by_role(run: Run, span: Span) -> list[list[str]]:
    rows = [
        ["machines", f"% {', '.join(SHARES)}", "busiest", "most stolen", "waiting for a core", "for the disk"]
        + ["MB/s sent, written", "segments resent a second", "longest stall, ms", "round trip, ms"]
    ]
    kinds = {"worker": "worker", "relay": "relays", "kafka": "kafka", "client": "clients", "coordinator": "coordinator"}
    idle = {"worker", "coordinator"} if run.hosts["relay"] else {"relay"}
    for role, kind in kinds.items():
        if role not in idle:
            rows.append([f"{len(run.machines(role))} {role}", *_describe(run, role, kind, span)])
    return rows


def _describe(run: Run, role: str, kind: str, span: Span) -> list[str]:
    hosts = run.machines(role)
    each = [shares_of(run, host, span, kind) for host in hosts]

    def usual(field: str) -> float:
        return mean(run.rate(host, span, lambda it: (it | it["totals"])[field]) for host in hosts) / 1e6

    def median_and_most(figures: list[float]) -> str:
        return f"{quantile(figures, 0.5):.0f}, most {max(figures):.0f}"

    return [
        shares(run, hosts, span, kind),
        f"{max(it[0] + it[1] for it in each):.0%}",
        f"{max(it[3] for it in each):.0%}",
        f"{usual('cpu_pressure_us'):.0%}",
        f"{usual('disk_pressure_us'):.1%}",
        f"{usual('bytes'):.0f}, {usual('disk_written_bytes'):.0f}",
        median_and_most([retransmissions(run, host, span) for host in hosts]),
        median_and_most([1000 * run.stall(host, span) for host in hosts]),
        f"{1000 * run.round_trip(role, span):.1f}, p99 {1000 * run.round_trip(role, span, 0.99):.0f}",
    ]


def cost_of_a_payment(run: Run, span: Span, rate: int) -> list[list[str]]:
    """The processor time of the workers' machines, and the time for which their threads waited for a core."""
    hosts, counters = run.machines("worker"), run.counters(span)

    def cost(total: Callable[[Json], float | None]) -> float:
        return sum(run.rate(host, span, total) for host in hosts) / rate

    def row(title: str, thread: str | None) -> list[str]:
        return [
            title,
            *(f"{cost(of_threads('worker', it, thread)):.1f}" for it in ["user_us", "system_us", "queued_us"]),
        ]

    last = (process for host in hosts for process in run.during(host, span)[-1]["processes"].values())
    threads = {name for process in last for name in process["threads"]}
    rows = [row("the event loop" if name == "main" else f"`{name}`", name) for name in threads]
    rows = sorted((it for it in rows if float(it[1]) + float(it[2]) >= 0.3), key=lambda it: -float(it[1]))
    engine = cost(of_threads("worker", "user_us")) + cost(of_threads("worker", "system_us"))
    return [
        ["µs for each payment", "own code", "kernel", "waiting for a core"],
        *rows,
        row("all threads", None),
        [
            "steps, within the event loop",
            f"{1000 * sum(it['step_ms'] for it in counters.values()) / rate:.1f}",
            "",
            "",
        ],
        ["outside the workers", "", f"{cost(lambda it: it['cpu_us']) - engine:.1f}", ""],
    ]
