"""One seed's job: what DuckDB says that it must write, and what Tarn writes through crashes, rollbacks and rescales."""

import json
import math
import os
import subprocess
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any

import duckdb
import pyarrow

from .expressions import Column
from .queries import Queries, Query
from .tables import DEFINITIONS, Table, message, random_table

REHEARSE = Path(os.environ.get("TARN_REHEARSE", Path(__file__).parents[3] / "target/release/examples/rehearse"))
WRITTEN = {
    "int": "BIGINT",
    "decimal": "DECIMAL(38, 12)",
    "double": "DOUBLE",
    "text": "TEXT",
    "bool": "BOOLEAN",
    "time": "TIMESTAMP",
    "date": "DATE",
}
Row = tuple[Any, ...]


class Rehearsal:
    """A process that runs jobs. See crates/tarn-sql/examples/rehearse.rs."""

    def __init__(self) -> None:
        self.process = subprocess.Popen([REHEARSE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __enter__(self) -> "Rehearsal":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.communicate()

    def run(self, orders: list[Any]) -> dict[str, Any]:
        assert self.process.stdin and self.process.stdout
        print(json.dumps(orders), file=self.process.stdin, flush=True)
        reply: dict[str, Any] = json.loads(self.process.stdout.readline() or '{"error": "the process has died"}')
        return reply


@dataclass
class Case:
    sql: str
    tables: list[Table]
    # For each table that is written, its columns and its rows.
    expected: dict[str, tuple[list[Column], list[Row]]]
    keeps_state_for_good: bool


def load(database: duckdb.DuckDBPyConnection, table: Table) -> None:
    database.execute(f"CREATE OR REPLACE TABLE {table.name} ({DEFINITIONS})")
    database.register("given", pyarrow.Table.from_pylist([row for _, row in table.rows]))
    database.execute(f"INSERT INTO {table.name} SELECT * FROM given")


def draw(random: Random, database: duckdb.DuckDBPyConnection) -> Case:
    tables = [random_table(random, name) for name in ["one", "two"]]
    queries = Queries(random, tables)
    outputs: list[Query] = [queries.query(random.choice([1, 1, 2, 2, 3])) for _ in range(random.choice([1, 1, 2]))]
    view_count = random.randint(0, len(queries.named))
    views, later = queries.named[:view_count], queries.named[view_count:]
    statements, expected = [it.declaration() for it in tables], {}
    for table in tables:
        load(database, table)
    for name, view in views:
        statements.append(f"CREATE VIEW {name} AS {view.tarn};")
        database.execute(f"CREATE OR REPLACE VIEW {name} AS {view.duck}")
    for number, query in enumerate(outputs):
        tarn, duck = (", ".join(f"{name} AS ({getattr(it, text)})" for name, it in later) for text in ["tarn", "duck"])
        tarn, duck = (f"WITH {it} " if later else "" for it in [tarn, duck])
        definitions = ", ".join(f"{it.name} {WRITTEN[it.kind]}" for it in query.columns)
        statements += [f"CREATE TABLE out{number} ({definitions});", f"INSERT INTO out{number} {tarn}{query.tarn};"]
        database.execute(f"CREATE OR REPLACE TABLE answer ({definitions}); INSERT INTO answer {duck}{query.duck}")
        expected[f"out{number}"] = (query.columns, database.execute("FROM answer").fetchall())
    statements += ["SET late_rows = 'late';", "SET dead_letters = 'failed';"][random.randrange(4) :]
    return Case("\n".join(statements), tables, expected, queries.keeps_state_for_good)


def case_of(seed: int, database: duckdb.DuckDBPyConnection) -> Case:
    """DuckDB has narrower integers and decimals than Tarn. A query that overflows those gives way to another."""
    random = Random(seed)
    while True:
        try:
            return draw(random, database)
        except (duckdb.OutOfRangeException, duckdb.ConversionException):
            continue


def orders_of(seed: int, case: Case) -> list[Any]:
    random = Random(seed)
    rows = sorted(((at, table.name, row) for table in case.tables for at, row in table.rows), key=lambda it: it[0])
    messages = [[stream, str(row["id"]), message(random, row)] for _, stream, row in rows]
    orders: list[Any] = [{"start": {"sql": case.sql, "parallelism": random.randint(1, 3), "seed": seed}}]
    while messages:
        count = random.choice([1, 10, 30, 100])
        orders.append({"send": messages[:count]})
        messages = messages[count:]
        if random.random() < 0.12:
            orders.append({"restart": {"sql": case.sql, "parallelism": random.randint(1, 3)}})
    return [*orders, "end"]


def parsed(columns: list[Column], text: str) -> Row:
    readers: dict[str, Callable[[Any], Any]] = {
        "double": float,
        "time": lambda it: datetime.fromisoformat(it.removesuffix("Z")),
        "date": date.fromisoformat,
    }
    fields = json.loads(text, parse_float=Decimal)
    assert list(fields) == [it.name for it in columns], text
    return tuple(
        None if (value := fields[it.name]) is None else readers.get(it.kind, lambda it: it)(value) for it in columns
    )


def difference(columns: list[Column], expected: list[Row], written: list[Row]) -> str | None:
    """Every value must be equal, but for the last digits of inexact columns."""

    def exact(row: Row) -> Row:
        return tuple(value if it.is_exact else value is None for it, value in zip(columns, row, strict=True))

    def is_close(one: Row, other: Row) -> bool:
        return all(a == b or math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-6) for a, b in zip(one, other, strict=True))

    unmatched, extra = defaultdict(list), []
    for row in expected:
        unmatched[exact(row)].append(row)
    for row in written:
        candidates = unmatched[exact(row)]
        if (match := next((it for it in candidates if is_close(it, row)), None)) is None:
            extra.append(row)
        else:
            candidates.remove(match)
    missing = [row for rows in unmatched.values() for row in rows]
    if not missing and not extra:
        return None
    summary = f"{len(missing)} rows are missing and {len(extra)} are extra"
    if not missing or not extra:
        return f"{summary}, such as {(missing + extra)[0]}"
    nearest = max(extra, key=lambda row: sum(a == b for a, b in zip(row, missing[0], strict=True)))
    differing = [
        f"{it.name} is {b!r} and should be {a!r}"
        for it, a, b in zip(columns, missing[0], nearest, strict=True)
        if a != b
    ]
    return f"{summary}; in {missing[0]}, {', '.join(differing)}"


def check(seeds: range) -> tuple[list[str], Counter[str]]:
    """Gives a complaint for each seed that fails, and how many queries and rows were compared."""
    complaints, counts = [], Counter[str]()
    with duckdb.connect(config={"threads": 1}) as database, Rehearsal() as rehearsal:
        for seed in seeds:
            case = case_of(seed, database)
            reply = rehearsal.run(orders_of(seed, case))
            complaint = reply.get("error")
            for name, (columns, rows) in case.expected.items():
                complaint = complaint or difference(
                    columns, rows, [parsed(columns, it) for it in reply["outputs"][name]]
                )
                counts.update(queries=1, queries_with_rows=bool(rows), rows=len(rows))
            for stream in ["late", "failed"]:
                complaint = complaint or next(iter(reply["outputs"].get(stream, [])), None)
            if not complaint and reply["rows"] and not case.keeps_state_for_good:
                complaint = f"{reply['rows']} rows of state are left at the end of time"
            complaints += [f"seed {seed}: {complaint}\n{case.sql}"] if complaint else []
    return complaints, counts
