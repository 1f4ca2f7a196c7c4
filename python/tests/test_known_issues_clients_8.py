"""Open bugs of Debezium's snapshots and columns, and of the PostgreSQL sink; see docs/known-issues.md."""

import json
from typing import Any

import tarn
from known_issues import expect, known_issue, no_failure, running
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


@known_issue("clients-801")
def test_a_repeat_after_a_snapshot_does_not_take_a_row_back() -> None:
    with running(table_of(Customer)) as run:
        send(run, "c", 1, blocked=False)
        send(run, "u", 2, blocked=True)
        send(run, "r", 3, blocked=True)
        send(run, "c", 1, blocked=False)
        expect(last_value(run, "blocked"), True, symptom=False)


class Payment(tarn.Record):
    customer: int
    at_us: int


def is_blocked(payment: Payment, customer: Customer | None) -> bool | None:
    return customer.blocked if customer else None


@known_issue("clients-802")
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
        expect(run.take("out"), [True], symptom=[False])


class Profile(tarn.Record):
    taste: list[float] | None


TASTE = [number / 7 for number in range(1, 129)]


@known_issue("clients-803")
def test_an_unchanged_array_does_not_become_null_when_its_row_shrinks() -> None:
    with running(table_of(Profile)) as run:
        # With these notes, PostgreSQL moves the array out of line.
        send(run, "c", 1, notes="n" * 992, taste=TASTE)
        send(run, "u", 2, notes="done", taste=None)
        expect(last_value(run, "taste"), TASTE, "stopped", symptom=None)


class Article(tarn.Record):
    body: str


@known_issue("clients-804")
def test_a_large_column_is_filled_in_from_the_column_of_its_very_name() -> None:
    with running(table_of(Article)) as run:
        send(run, "c", 1, _body="old", body="new" * 1000)
        send(run, "u", 2, _body="old", body=UNCHANGED)
        expect(last_value(run, "body"), "new" * 1000, symptom="old")


@known_issue("clients-806")
def test_a_key_of_two_columns_is_not_read_as_one_of_them() -> None:
    with running(table_of(Customer)) as run:
        try:
            send(run, "c", 1, {"tenant": 1, "key": "a"}, blocked=False)
            outcome = run.take("out")[0][0]
        except JobFailed as error:
            assert "in its key" in str(error)
            outcome = "stopped"
        expect(outcome, "stopped", symptom=1)


class Choosy(tarn.Record):
    prefs: dict[str, Any] | None


@known_issue("clients-807")
def test_a_null_of_json_fills_an_optional_field() -> None:
    with no_failure(symptom='"null" is not an object'), running(table_of(Choosy)) as run:
        send(run, "c", 1, prefs="null")
        assert run.take("out") == [[1, {"prefs": None}]]
