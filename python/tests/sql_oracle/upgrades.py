"""One seed's upgrades: a job is edited twice while rows wait in all its stages, and DuckDB runs each of its versions.

A row that is near an upgrade may follow either version. It comes once if both give it, and never if neither does. Each of its
values is one version's, though a new column may be null, and so may a frame that is filling.
Only what a refusal has named is excused.
"""

import copy
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import timedelta
from random import Random
from typing import Any

import duckdb
import pyarrow

from .cases import Rehearsal
from .versions import EDITS, NEVER_REFUSED, START, Dialect, Edit, Version, first_version

# Each version runs for so long, and no row waits for as long as the second.
PHASE_S, NEAR_S = 270, 110
PHASES, KEYS = 3, 9
STREAMS = ["shop", "web", "cards", "disputes"]
BOUNDS: list[Dialect] = ["surest", "least", "whole"]
# A table, a label and an id.
Identity = tuple[str, str, int]
Rows = dict[Identity, dict[str, Any]]
Message = tuple[int, str, dict[str, Any]]


@dataclass
class Phase:
    job: Version
    edit: str = "none"
    # What the refusals have said that the upgrade to it gives up.
    loses_rows: bool = False
    excused_tables: set[str] = field(default_factory=set)
    reads_cards_again: bool = False


def random_messages(random: Random) -> list[Message]:
    """Each with its second. Payments come in bursts of one time, so that a step's timers can end inside an instant."""
    messages: list[Message] = []
    for second in range(0, PHASES * PHASE_S, 3):
        is_near = second > PHASE_S / 2 and second % PHASE_S >= PHASE_S - 45 or second % PHASE_S < 15
        for index in range(random.randint(2, 6) if is_near else random.randint(0, 1)):
            paid = {"id": 10 * second + index, "card": random.randrange(7), "shop": random.randrange(2)}
            paid |= {"cents": random.randint(1, 60), "fee": random.randint(1, 9)}
            messages.append((second, random.choice(["shop", "shop", "web"]), paid))
            if random.random() < 0.8:
                messages.append((second + random.randint(0, 29), "disputes", {"payment": paid["id"]}))
        # Only the last card changes after the start, and keeps its table's watermark moving.
        for card in range(7) if second == 0 else [6]:
            messages.append((second, "cards", {"card": card, "level": second, "tier": card + 1}))
    return sorted(messages, key=lambda it: it[0])


def timed(message: Message) -> dict[str, Any]:
    return message[2] | {"ts": START + timedelta(seconds=message[0])}


def refusal_of(rehearsal: Rehearsal, former: Version, job: Version) -> str | None:
    orders = [{order: {"sql": it.sql(), "parallelism": 1}} for order, it in [("start", former), ("restart", job)]]
    refusal: str | None = rehearsal.run(orders).get("error")
    return refusal


def edited(random: Random, former: Version, start_s: int) -> tuple[Edit, Version]:
    while True:
        edit, job = random.choice(EDITS), copy.deepcopy(former)
        job.start_s = start_s
        try:
            edit(random, job)
        except IndexError:
            continue
        return edit, job


def next_phase(random: Random, rehearsal: Rehearsal, former: Version, start_s: int) -> Phase:
    """Edits the job, and adds what the refusals advise. If they advise nothing, the job stays as it was."""
    edit, job = edited(random, former, start_s)
    phase = Phase(job, edit.__name__)
    while refusal := refusal_of(rehearsal, former, job):
        assert edit not in NEVER_REFUSED and "job.sql" not in refusal, f"{phase.edit}: {refusal}\n{job.sql()}"
        advice = re.findall(r"DISCARD STATE '[^']*' IN VERSION \d+;", refusal)
        if not advice:
            return Phase(former, f"refused {phase.edit}")
        assert not set(advice) <= set(job.discards), f"{phase.edit}: the advice does not help: {refusal}\n{job.sql()}"
        job.discards += advice
        phase.loses_rows |= "what waits there" in refusal
        phase.excused_tables |= set(re.findall(r"'INSERT INTO (\w+)'", refusal))
        phase.reads_cards_again |= "'cards'" in refusal
        overs = [*job.overs.items(), *(("total", it.over) for it in job.rules if it.over)]
        for name, over in overs:
            over.has_lost_rows |= phase.loses_rows or bool(phase.excused_tables)
            if phase.loses_rows or f".{name}" in refusal:
                over.started_s = start_s
    return phase


def orders_of(random: Random, phases: list[Phase], messages: list[Message]) -> list[Any]:
    def send(first_s: int, end_s: int, stream: str | None = None) -> Any:
        own = [it for it in messages if first_s <= it[0] < end_s and stream in (None, it[1])]
        keyed = [(random.randrange(KEYS), it) for it in own]
        # These have only a time. Without them a quiet partition could keep a row waiting for any time.
        keyed += [(key, (end_s - 1, it, {})) for it in STREAMS for key in range(KEYS)]
        return {"send": [[it[1], str(key), json.dumps(timed(it), default=str)] for key, it in keyed]}

    orders: list[Any] = []
    for index, phase in enumerate(phases):
        start_s, version = index * PHASE_S, {"sql": phase.job.sql(), "parallelism": random.randint(1, 2)}
        orders.append({"restart": version} if index else {"start": version | {"seed": random.randrange(1000)}})
        if phase.reads_cards_again:
            orders += [{"send": []}, send(0, start_s, "cards")]
        for second in range(start_s, start_s + PHASE_S, 30):
            is_last = second + 30 == start_s + PHASE_S and index + 1 < len(phases)
            orders += [{"limit_timers": 3}] if is_last and random.random() < 0.7 else []
            orders.append(send(second, second + 30))
    return [*orders, send(PHASES * PHASE_S, 2 * PHASES * PHASE_S), "end"]


def answer(database: duckdb.DuckDBPyConnection, job: Version, dialect: Dialect) -> Rows:
    for name, text in job.views(dialect).items():
        database.execute(f"CREATE OR REPLACE TABLE {name} AS {text}")
    rows: Rows = {}
    for rule in job.rules:
        for id, label, *values in database.execute(job.query(rule, dialect)).fetchall():
            rows[rule.table, label, id] = dict(zip(rule.names(), values, strict=True))
    return rows


def faults(phases: list[Phase], answers: list[list[Rows]], outputs: dict[str, list[str]]) -> Iterator[str]:
    """`answers` has for each phase its rows in each of the `BOUNDS`."""
    written = defaultdict[Identity, list[dict[str, Any]]](list)
    for table, texts in outputs.items():
        for row in map(json.loads, texts):
            if table == "late":
                yield f"a row is late: {row}"
            else:
                written[table, str(row.pop("label")), row.pop("id") or 0].append(row)
    windows = {rule.table for phase in phases for rule in phase.job.rules if rule.is_windowed}
    for identity in sorted({*written, *(it for *_, whole in answers for it in whole)}):
        table, label, id = identity
        second, rows = id if table in windows else id // 10, written[identity]
        near = [it for it in range(len(phases)) if it * PHASE_S - NEAR_S <= second < (it + 1) * PHASE_S + NEAR_S]
        if any(table in phases[it].excused_tables for it in near[1:]):
            continue
        is_whole = not any(phases[it].loses_rows for it in near[1:])
        bounds = [[side.get(identity) for side in answers[it]] for it in near]
        if len(rows) > 1 or (not rows and is_whole and all(surest is not None for surest, *_ in bounds)):
            yield f"{identity} has come {len(rows)} times"
        elif rows and all(whole is None for *_, whole in bounds):
            yield f"{identity} has come, and no version gives it"
        elif rows and is_whole:
            old_names = {name for it in phases[near[0]].job.rules if it.table == table for name in it.names()}
            # A new window lacks the rows that were read before it.
            is_new = all(it.label != label.split()[0] for it in phases[near[0]].job.rules)
            is_partial = table in windows and is_new and phases[0].job.takes_partial
            for name, value in rows[0].items():
                spans = [
                    ((least or {}).get(name, 0), whole[name]) for _, least, whole in bounds if whole and name in whole
                ]
                if value is None:
                    is_right = name not in old_names or any(
                        phases[it].job.withholds(name) and (surest or {}).get(name) is None
                        for it, (surest, *_) in zip(near, bounds, strict=True)
                    )
                else:
                    is_right = any((is_partial or low <= value) and value <= high for low, high in spans)
                if not is_right:
                    yield f"in {identity}, {name} is {value}, and not within {spans}"


def check(seeds: range) -> tuple[list[str], Counter[str]]:
    """Gives a complaint for each seed that fails, and counts the upgrades and the rows."""
    complaints, counts = [], Counter[str]()
    with duckdb.connect(config={"threads": 1}) as database, Rehearsal() as rehearsal:
        for seed in seeds:
            random = Random(seed)
            messages, phases = random_messages(random), [Phase(first_version(random))]
            for stream in STREAMS:
                database.register("given", pyarrow.Table.from_pylist([timed(it) for it in messages if it[1] == stream]))
                database.execute(f"CREATE OR REPLACE TABLE {stream} AS FROM given")
            try:
                while len(phases) < PHASES:
                    phases.append(next_phase(random, rehearsal, phases[-1].job, len(phases) * PHASE_S))
            except AssertionError as error:
                complaints.append(f"seed {seed}: {error}")
                continue
            reply = rehearsal.run(orders_of(random, phases, messages))
            answers = [[answer(database, it.job, dialect) for dialect in BOUNDS] for it in phases]
            if complaint := reply.get("error") or next(faults(phases, answers, reply["outputs"]), None):
                texts = "\n\n".join(it.job.sql() for it in phases)
                complaints.append(f"seed {seed}: after {[it.edit for it in phases[1:]]}, {complaint}\n{texts}")
                continue
            counts.update(rows=sum(map(len, reply["outputs"].values())))
            for phase in phases[1:]:
                is_excused = phase.loses_rows or bool(phase.excused_tables)
                counts.update(upgrades=1, refused=phase.edit.startswith("refused"), excused=is_excused)
    return complaints, counts
