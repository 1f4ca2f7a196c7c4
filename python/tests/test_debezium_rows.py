"""Rows from Debezium whose messages are made by hand: snapshots among changes, large columns, keys and JSON."""

import json
from typing import Any

import pytest
import tarn
from known_issues import running
from tarn.testing import JobFailed, TestRun

START_US = 1_700_000_000_000_000
UNCHANGED = "__debezium_unavailable_value"


def send(run: TestRun, op: str, second: int, key: dict[str, Any] | None = None, **row: Any) -> None:
    """A change of customer 1, whose time and place in the log both go by `second`."""
    source = {"connector": "postgresql", "table": "customers", "ts_us": START_US + second * 10**6, "lsn": second}
    value = {"op": op, "after": row, "source": source}
    run.send_message("in", json.dumps(value).encode(), key=json.dumps(key or {"id": 1}))


def table_of(row: type) -> tarn.Job:
    job = tarn.Job("customers")
    job.source("in", tarn.Debezium(int, row, columns="prefs jsonb" if row is Choosy else "")).sink("out")
    return job


def last_value(run: TestRun, field: str) -> Any:
    """It is "stopped" if the job asks for the table's whole rows."""
    try:
        return run.take("out")[-1][1][field]
    except JobFailed as error:
        assert "REPLICA IDENTITY FULL" in str(error)
        return "stopped"


class Customer(tarn.Record):
    blocked: bool


def test_a_repeat_after_a_snapshot_does_not_take_a_row_back() -> None:
    with running(table_of(Customer)) as run:
        send(run, "c", 1, blocked=False)
        send(run, "u", 2, blocked=True)
        send(run, "r", 3, blocked=True)
        send(run, "c", 1, blocked=False)
        assert last_value(run, "blocked") is True


class Payment(tarn.Record):
    customer: int
    at_us: int


def is_blocked(payment: Payment, customer: Customer | None) -> bool | None:
    return customer.blocked if customer else None


def test_a_commit_that_is_written_after_a_blocking_snapshot_keeps_its_time() -> None:
    job = tarn.Job("customers")
    table = job.source("in", tarn.Debezium(int, Customer, columns=""), time="time_us", lag=60)
    payments = job.source("payments", Payment, time="at_us", lag=0).key_by("customer")
    checked, _ = payments.join_as_of(table, is_blocked, history=0, name="check")
    checked.sink("out")
    with running(job) as run:
        run.send("payments", *({"customer": 1, "at_us": START_US + second * 10**6} for second in [3, 200]))
        send(run, "c", 1, blocked=False)
        send(run, "r", 4, blocked=True)
        send(run, "u", 2, blocked=True)
        send(run, "c", 100, {"id": 2}, blocked=False)
        assert run.take("out") == [True]


class Profile(tarn.Record):
    taste: list[float] | None


TASTE = [number / 7 for number in range(1, 129)]


def test_an_unchanged_array_does_not_become_null_when_its_row_shrinks() -> None:
    with running(table_of(Profile)) as run:
        # With these notes, PostgreSQL moves the array out of line.
        send(run, "c", 1, notes="n" * 992, taste=TASTE)
        send(run, "u", 2, notes="done", taste=None)
        assert last_value(run, "taste") == "stopped"


def test_an_array_that_its_row_had_room_for_can_be_set_to_null() -> None:
    with running(table_of(Profile)) as run:
        send(run, "c", 1, notes="done", taste=TASTE)
        send(run, "u", 2, notes="done", taste=None)
        assert last_value(run, "taste") is None


class Article(tarn.Record):
    body: str


def test_a_large_column_is_filled_in_from_the_column_of_its_very_name() -> None:
    with running(table_of(Article)) as run:
        send(run, "c", 1, _body="old", body="new" * 1000)
        send(run, "u", 2, _body="old", body=UNCHANGED)
        assert last_value(run, "body") == "new" * 1000


@pytest.mark.parametrize("column", ["key", "timestamp", "value", "name"])
def test_a_key_of_two_columns_is_read_whole_or_refused(column: str) -> None:
    with pytest.raises(JobFailed, match="in its key"), running(table_of(Customer)) as run:
        send(run, "c", 1, {"tenant": 1, column: 2}, blocked=False)
        run.take("out")
    job = tarn.Job("customers")
    job.source("in", tarn.Debezium(tuple[int, int], Customer, columns="")).sink("out")
    with running(job) as run:
        send(run, "c", 1, {"tenant": 1, column: 2}, blocked=False)
        assert run.take("out")[0][0] == [1, 2]


class Choosy(tarn.Record):
    prefs: dict[str, Any] | None


def test_a_null_of_json_fills_an_optional_field() -> None:
    with running(table_of(Choosy)) as run:
        send(run, "c", 1, prefs="null")
        assert run.take("out") == [[1, {"prefs": None}]]
