"""Where a payment's wait goes, and what the slowest have in common."""

from collections import Counter, defaultdict
from collections.abc import Callable

from machines import condition
from record import Payment, Run, Span, mean, quantile

LEGS = ["due until acknowledged", "until stamped", "until at its merchant", "until seen"]


def due_in(run: Run, span: Span) -> list[Payment]:
    """The traced ones, quickest first."""
    return sorted((it for it in run.payments if span[0] <= it.times[0] < span[1]), key=lambda it: it.wait)


def slowest(payments: list[Payment]) -> list[Payment]:
    return payments[int(0.99 * len(payments)) :]


def legs(name: str, payments: list[Payment]) -> list[list[str]]:
    """The mean of each leg, in ms."""
    typical = payments[int(0.45 * len(payments)) : int(0.55 * len(payments))]
    return [
        [f"{name}, {title}", f"{1000 * mean(it.wait for it in some):.0f}"]
        + [f"{1000 * mean(it.leg(leg) for it in some):.0f}" for leg in range(len(LEGS))]
        for title, some in [("typical", typical), ("slowest 1%", slowest(payments))]
    ]


def sink_hosts(run: Run, span: Span) -> dict[int, str]:
    """For each partition of `verdicts`. Kestrel's last vertex has a task for each."""
    workers = run.status_at(span[1])["workers"]
    tasks = ((worker, task) for worker in workers for task in worker["tasks"] if task["role"] == "primary")
    return {task["index"]: worker["host"] for worker, task in tasks if "decide" in task["stages"]}


def by_sink_host(run: Run, span: Span) -> dict[str, float]:
    """The median wait of the payments that each machine has written."""
    hosts, waits = sink_hosts(run, span), defaultdict(list)
    for payment in due_in(run, span):
        waits[hosts[payment.partition]].append(payment.wait)
    return {host: quantile(some, 0.5) for host, some in waits.items()}


def culprits(run: Run, span: Span) -> list[list[str]]:
    """Sorts the slowest 1% by the leg in which each lost most, and names the machine that most of those had in common."""
    payments = due_in(run, span)
    usual = [quantile((it.leg(leg) for it in payments), 0.5) for leg in range(len(LEGS))]
    by_leg = defaultdict(list)
    for payment in slowest(payments):
        by_leg[max(range(len(LEGS)), key=lambda leg: payment.leg(leg) - usual[leg])].append(payment)
    sinks = sink_hosts(run, span) if run.statuses else {}

    def brokers(stream: str) -> Callable[[int], list[str]]:
        return lambda partition: [run.hosts["kafka"][number - 1] for number in run.replicas[stream][partition]]

    def client(partition: int) -> list[str]:
        return [run.hosts["client"][partition % len(run.hosts["client"])]]

    parts: dict[str, Callable[[int], list[str]]] = {
        "a replica of its input": brokers("payments"),
        "a replica of its output": brokers("verdicts"),
        "its client": client,
        "its sink": lambda partition: [sinks[partition]] if sinks else [],
    }
    touched = Counter((part, host) for it in payments for part, of in parts.items() for host in of(it.partition))
    rows = [["the slowest 1% lost most", "share", "had in common", "of those, and of all payments"]]
    for leg, some in sorted(by_leg.items()):
        common = Counter((part, host) for it in some for part, of in parts.items() for host in of(it.partition))
        part, host = key = max(common, key=lambda it: common[it] / len(some) - touched[it] / len(payments))
        shares = f"{common[key] / len(some):.0%}, {touched[key] / len(payments):.0%}"
        rows.append(
            [LEGS[leg], f"{len(some) / len(slowest(payments)):.0%}", f"{part}, {condition(run, host, span)}", shares]
        )
    return rows


def one_shuffle(payments: list[Payment]) -> str:
    """Without a lookup, only that and the hop to the card's task, on the same worker, lie between a payment's clock readings."""
    times = [it.leg(2) for it in payments if not it.was_looked_up]
    figures = ", ".join(f"{1000 * quantile(times, share):.0f}" for share in [0.01, 0.1, 0.5, 0.9, 0.99])
    return f"The 1st, 10th, 50th, 90th and 99th percentiles of one shuffle were {figures} ms."


def engine_waits(run: Run, span: Span) -> str:
    """What the workers say of the waits within those legs."""
    counters = run.counters(span).values()
    writes, time_us, slow = (
        sum(it[f"kafka_{name}"] for it in counters)
        for name in ["ledger_writes", "ledger_write_microseconds", "slow_ledger_writes"]
    )
    first, last = (run.status_at(at) for at in span)
    commits = sum(last["commit_delays"]["counts"]) - sum(first["commit_delays"]["counts"])
    commit_us = last["commit_delays"]["sum_us"] - first["commit_delays"]["sum_us"]
    return (
        f"A write to the ledger took {time_us / writes / 1000:.1f} ms on average, and {slow / writes:.2%} took over 100 ms. "
        f"From a sink's step until Kafka confirmed its output took {commit_us / commits / 1000:.0f} ms. "
        f"A tick was {last['tick_interval_us'] / 1000:.0f} ms."
    )
