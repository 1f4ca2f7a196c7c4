"""Rows reach a PostgreSQL table unchanged and one by one, or are set aside."""

import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from known_issues import launch, settled
from support import PATIENCE_S, Launcher, server, wait_for

JOB = """
import typing
from datetime import *
from zoneinfo import ZoneInfo
class Card(tarn.Record, omit_defaults=True):
    id: int
    it: int = 0
class Compact(tarn.Record, array_like=True):
    it: int
class Sale(typing.NamedTuple):
    it: int
def rows(n):
    yield from {rows}
job = tarn.Job("rows", dead_letters={letters!r})
job.source("in", int).flat_map(rows).sink_to_table("t", upsert={upsert})
"""


class Database:
    """Has the table `t`, whose column `it` the tests look at."""

    def __init__(self, address: str, name: str) -> None:
        self.url = f"postgres://tarn:tarn-secret@{address}/{name}"

    def query(self, sql: str) -> list[str]:
        return subprocess.check_output(["psql", self.url, "-XAtqc", sql], text=True).splitlines()

    def values(self) -> list[str]:
        return self.query("SELECT coalesce(it::text, 'null') FROM t ORDER BY 1")

    def launch(
        self, folder: Path, rows: str, *flags: str, upsert: bool = False, letters: str | None = "failed"
    ) -> Launcher:
        return launch(folder, JOB.format(rows=rows, upsert=upsert, letters=letters), "--postgres", self.url, *flags)


@pytest.fixture(scope="module")
def address() -> Iterator[str]:
    port = 27800 + 10 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    # PostgreSQL may run as a user who cannot reach `tmp_path`.
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        with server("postgres", Path(folder), port) as address:
            yield address


def create(address: str, tables: str, options: str = "") -> Database:
    name = f"test_{uuid.uuid4().hex}"
    Database(address, "tarn").query(f"CREATE DATABASE {name} {options}")
    database = Database(address, name)
    database.query(tables)
    return database


def write(database: Database, folder: Path, rows: str, upsert: bool = False) -> Any:
    """Writes the rows in one commit. Gives the table's values and how many rows were set aside, or else a complaint."""
    with database.launch(folder, rows, upsert=upsert) as job:

        def outcome() -> Any:
            status = job.status()
            outages = [it for it in status.get("warnings", []) if "PostgreSQL is unavailable" in str(it)]
            if complaint := status.get("error") or outages:
                return str(complaint)
            if not database.query("SELECT 1 FROM pg_tables WHERE tablename = 'tarn_refused'"):
                return None
            letters = len(job.tarn("tail", "failed", "--no-follow").splitlines())
            if letters or database.query("SELECT 1 FROM t UNION SELECT 1 FROM tarn_refused"):
                return database.values(), letters + len(database.query("SELECT 1 FROM tarn_refused"))
            return None

        if refusal := settled(job):
            return refusal
        job.send("in", 0)
        return wait_for(outcome)


@pytest.mark.parametrize(
    ("column", "value", "right"),
    [
        ("timestamp", "'2027-01-09 05:00:00 EST'", "2027-01-09 10:00:00"),
        ("timestamp", "1799490102", "2027-01-09 10:21:42"),
        ("tsrange", "'[2027-01-09T12:00:00+02:00,)'", '["2027-01-09 10:00:00",)'),
        ("interval", "__import__('numpy').timedelta64(5 * 10**9, 'ns')", "00:00:05"),
        ("timetz", "time(12, tzinfo=ZoneInfo('Asia/Tokyo'))", "12:00:00+09"),
        ("jsonb[]", "[[], []]", "{[],[]}"),
        ("interval day", "timedelta(hours=23)", "23:00:00"),
        ("interval year", "'400 days'", "400 days"),
        ("interval hour to minute[]", "[timedelta(seconds=119)]", "{00:01:59}"),
        ("oid", "-1", "-1"),
        ("money", "'1,5'", "$1.50"),
    ],
)
def test_a_value_arrives_unchanged_or_is_set_aside(
    address: str, tmp_path: Path, column: str, value: str, right: str
) -> None:
    got = write(create(address, f"CREATE TABLE t (it {column})"), tmp_path, f"[dict(it={value})]")
    assert got in [([right], 0), ([], 1)]


@pytest.mark.parametrize(
    ("columns", "row", "right"),
    [
        ("id int, it int DEFAULT 7", "Card(1, 0)", "0"),
        ("it card[]", "dict(it=[Card(1, 0)])", '{"(1,0)"}'),
        ("it int", "Sale(5)", "5"),
        ("it timetz", "dict(it=time(12, tzinfo=timezone(timedelta(hours=9))))", "12:00:00+09"),
        ("it int", "Compact(5)", "5"),
        ("it interval day", "dict(it=timedelta(days=2))", "2 days"),
        ("it interval minute[], other interval day", "dict(it=[timedelta(minutes=2)])", "{00:02:00}"),
        ("It int", "dict(It=5)", "5"),
        ('"IT" int, it int', "dict(IT=4, it=5)", "5"),
        ("it interval", "dict(it=timedelta(seconds=-90))", "-00:01:30"),
        ("it int, unit currency DEFAULT 'EUR'", "dict(it=5)", "5"),
    ],
)
def test_a_valid_row_is_written(address: str, tmp_path: Path, columns: str, row: str, right: str) -> None:
    types = "CREATE DOMAIN currency AS text NOT NULL; CREATE TYPE card AS (id int, it int)"
    assert write(create(address, f"{types}; CREATE TABLE t ({columns})"), tmp_path, f"[{row}]") == ([right], 0)


def trigger(when: str, body: str) -> str:
    return f"""CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER f {when} ON t FOR EACH ROW EXECUTE FUNCTION f()"""


def test_a_trigger_sees_every_upsert(address: str, tmp_path: Path) -> None:
    guard = trigger("BEFORE UPDATE", "IF NEW.it < OLD.it THEN RAISE EXCEPTION 'stale'; END IF")
    database = create(address, f"CREATE TABLE t (id int PRIMARY KEY, it int); {guard}")
    got = write(database, tmp_path, "[dict(id=0, it=it) for it in (1, 9, 3)]", upsert=True)
    assert got == (["9"], 1)


def test_a_bad_upsert_is_set_aside_though_its_key_has_a_later_one(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int PRIMARY KEY, it int CHECK (it > 0))")
    got = write(database, tmp_path, "[dict(id=0, it=it) for it in (1, -2, 3)]", upsert=True)
    assert got == (["3"], 1)


def test_a_deferred_constraint_stays_deferred_beside_a_bad_row(address: str, tmp_path: Path) -> None:
    tables = f"""CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE t (it int CHECK (it > 0) REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
        {trigger("AFTER INSERT", "INSERT INTO parents VALUES (NEW.it)")}"""
    assert write(create(address, tables), tmp_path, "[dict(it=1), dict(it=0)]") == (["1"], 1)


def test_an_upsert_keeps_a_serial_whose_sequence_is_another_tables(address: str, tmp_path: Path) -> None:
    database = create(
        address, "CREATE TABLE s (id int PRIMARY KEY, n int, it serial); CREATE TABLE t (LIKE s INCLUDING ALL)"
    )
    database.query("INSERT INTO t VALUES (0, 0)")
    with database.launch(tmp_path, "[dict(id=0, n=n)]", upsert=True) as job:
        job.await_protection()
        job.send("in", 5)
        assert wait_for(lambda: database.query("SELECT it FROM t WHERE n = 5")) == ["1"]


def test_upserts_are_made_in_their_order(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int PRIMARY KEY, it int UNIQUE); INSERT INTO t VALUES (5, 1)")
    with database.launch(
        tmp_path, "[dict(id=7, it=3), dict(id=5, it=2), dict(id=4, it=1)]", upsert=True, letters=None
    ) as job:
        job.await_protection()
        job.send("in", 0)
        got = wait_for(lambda: job.status().get("error") or database.query("SELECT it FROM t WHERE id = 4"))
        assert got == ["1"]


def test_a_triggers_own_error_code_is_no_outage(address: str, tmp_path: Path) -> None:
    guard = trigger("BEFORE INSERT", "RAISE EXCEPTION 'no' USING ERRCODE = '45000'")
    got = write(create(address, f"CREATE TABLE t (it int); {guard}"), tmp_path, "[dict(it=1)]")
    assert got == ([], 1)


def test_a_value_with_a_syntax_error_is_set_aside(address: str, tmp_path: Path) -> None:
    got = write(create(address, "CREATE TABLE t (it tsvector)"), tmp_path, """[dict(it="'tis the season")]""")
    assert got == ([], 1)


def test_a_primary_key_may_include_other_columns(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int, it int, PRIMARY KEY (id) INCLUDE (it))")
    assert write(database, tmp_path, "[dict(id=0, it=1)]", upsert=True) == (["1"], 0)


def test_a_character_that_the_database_lacks_is_set_aside(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it text)", "ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
    assert write(database, tmp_path, r"[dict(it='Joe\u2019s')]") == ([], 1)


def test_an_unlogged_table_is_refused(address: str, tmp_path: Path) -> None:
    got = write(create(address, "CREATE UNLOGGED TABLE t (it int)"), tmp_path, "[dict(it=1)]")
    assert "unlogged" in str(got).lower()


ORDERS = """
class Order(tarn.Record):
    id: int
    it: str
job = tarn.Job("orders")
job.source("in", Order).key_by("it").sink_to_table("t", upsert=True)
"""


def test_an_upsert_whose_writers_may_race_for_a_row_is_refused(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int PRIMARY KEY, it text)")
    with launch(tmp_path, ORDERS, "--postgres", database.url, parallelism=2) as job:
        if not (outcome := settled(job)):
            job.send("in", *({"id": 0, "it": it} for it in ("new", "paid", "packed", "sent", "delivered")))
            outcome = wait_for(lambda: job.status().get("error"))
    assert "key" in outcome


def test_a_deferrable_primary_key_is_no_outage(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it int PRIMARY KEY DEFERRABLE)")
    got, outage = write(database, tmp_path, "[dict(it=1)]", upsert=True), "PostgreSQL is unavailable"
    is_refusal = outage not in got and "deferrable" in str(got).lower()
    assert is_refusal


def test_a_start_from_a_savepoint_notices_lost_rows_from_before_an_upgrade(address: str, tmp_path: Path) -> None:
    database, rows = create(address, "CREATE TABLE t (it int)"), "[dict(it=n)]"
    with database.launch(tmp_path, rows) as job:
        job.await_protection()
        job.send("in", 1)
        wait_for(database.values)
        database.query("CREATE TABLE backup AS TABLE tarn_sinks")
        job.send("in", 2)
        wait_for(lambda: "2" in database.values())
        job.tarn(
            "upgrade",
            "--dir",
            str(tmp_path / "tarn-data"),
            "--parallelism",
            "2",
            "--",
            "python",
            str(tmp_path / "job.py"),
        )
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
        job.process.wait(PATIENCE_S)
    database.query("DELETE FROM t WHERE it = 2; DELETE FROM tarn_sinks; INSERT INTO tarn_sinks TABLE backup")
    with database.launch(tmp_path, rows, "--dir", "new", "--from", "saved", "--yes") as job:
        if not (outcome := settled(job)):
            job.send("in", 3)
            outcome = wait_for(lambda: job.status().get("error") or ("runs on" if "3" in database.values() else ""))
    assert "has lost" in outcome


def test_a_new_version_notices_a_backup_that_is_restored_before_its_first_row(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it int)")
    with database.launch(tmp_path, "[dict(it=n)]") as job:
        job.await_protection()
        job.send("in", 1)
        wait_for(database.values)
        folder, code = str(tmp_path / "tarn-data"), str(tmp_path / "job.py")
        job.tarn("upgrade", "--dir", folder, "--parallelism", "2", "--", "python", code)
        job.await_protection()
        job.tarn("checkpoint")
        database.query("DELETE FROM t; DELETE FROM tarn_sinks")
        job.send("in", *range(2, 10))
        assert "table t" in wait_for(lambda: job.status().get("error") or database.values()[7:])


def test_no_record_is_refused_for_sharing_a_transactions_time(address: str, tmp_path: Path) -> None:
    tables = f"""CREATE TABLE t (id int PRIMARY KEY, it int); CREATE TABLE history (since timestamptz PRIMARY KEY);
        {trigger("AFTER INSERT OR UPDATE", "INSERT INTO history VALUES (now())")}"""
    got = write(create(address, tables), tmp_path, "[dict(id=0, it=it) for it in (1, 2)]", upsert=True)
    assert got == (["2"], 0)


def test_a_trigger_may_refuse_a_record_with_any_code(address: str, tmp_path: Path) -> None:
    database = create(address, f"CREATE TABLE t (it int); {trigger('BEFORE INSERT', 'RAISE object_in_use')}")
    got = write(database, tmp_path, "[dict(it=1)]")
    assert got == ([], 1)


def test_a_race_for_a_row_is_not_forgotten_at_a_restart(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int PRIMARY KEY, it text)")
    with launch(tmp_path, ORDERS, "--postgres", database.url, parallelism=2) as job:
        job.await_protection()
        # One at a time, so that only one writer has a record left when the job fails.
        for it in ("new", "paid", "packed", "sent", "delivered"):
            job.send("in", {"id": 0, "it": it})
            if wait_for(lambda: job.status().get("error") or it in database.values()) is not True:  # noqa: B023
                break
        status = job.status()
        assert "two writers race" in status["error"]

    def next_failure(job: Launcher, last: Any) -> Any:
        def is_new(status: Any) -> bool:
            # A new leader shows the old failure, in a new epoch, until it has begun the restart's rollback.
            return status.get("state") == "failed" and bool(status["rollbacks"] > last["rollbacks"])

        return wait_for(lambda: is_new(it := job.status()) and it)

    with launch(tmp_path, ORDERS, "--postgres", database.url, parallelism=2) as job:
        status = next_failure(job, status)
        assert "two writers race" in status["error"]
    mended = ORDERS.replace('key_by("it")', 'key_by("id")')
    with launch(tmp_path, mended, "--postgres", database.url, parallelism=2) as job:
        next_failure(job, status)
        job.tarn("recover", "--yes")
        job.send("in", {"id": 0, "it": "returned"})
        wait_for(lambda: database.values() == ["returned"])


def test_a_row_may_come_under_another_key_long_after_its_last_record(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int PRIMARY KEY, it text)")
    with launch(tmp_path, ORDERS, "--postgres", database.url, parallelism=2) as job:
        job.await_protection()
        job.send("in", {"id": 0, "it": "new"})
        [noted_us] = wait_for(lambda: database.query("SELECT at_us FROM tarn_rows WHERE length(id) > 4"))

        def have_both_writers_passed_it() -> bool:
            job.send("in", *({"id": n, "it": str(n)} for n in range(1, 9)))
            return len(database.query(f"SELECT 1 FROM tarn_rows WHERE length(id) = 4 AND at_us > {noted_us}")) == 2

        wait_for(have_both_writers_passed_it)
        job.send("in", {"id": 0, "it": "paid"})
        assert wait_for(lambda: job.status().get("error") or "paid" in database.values()) is True


def test_a_writers_successor_knows_how_long_ago_a_row_had_its_last_record(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int PRIMARY KEY, it text)")
    with launch(tmp_path, ORDERS, "--postgres", database.url, "--cut-interval=20ms", parallelism=2) as job:

        def move_rows(turn: int) -> None:
            rows = [f"{id}-{turn}" for id in range(10)]
            job.send("in", *({"id": id, "it": it} for id, it in enumerate(rows)))
            assert wait_for(lambda: job.status().get("error") or database.values() == rows) is True

        job.await_protection()
        move_rows(0)
        for turn in (1, 2, 3):
            # The read mark passes those records, and cuts leave the writers no step to replay.
            time.sleep(4)
            status = job.await_protection()
            writing = {(len(status["vertices"]) - 1, "primary")}
            writers = [it for it in status["workers"] if writing & {(t["vertex"], t["role"]) for t in it["tasks"]}]
            os.kill(writers[0]["pid"], signal.SIGKILL)
            move_rows(turn)


def test_the_status_warns_while_a_table_refuses_every_row(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it int CHECK (it > 0))")
    with database.launch(tmp_path, "[dict(it=n)]") as job:
        job.await_protection()
        job.send("in", *[0] * 10)
        wait_for(lambda: "refused by table t" in str(job.status().get("warnings")))
        job.send("in", 1)
        wait_for(lambda: "refused by table t" not in str(job.status().get("warnings")))


# Each row shows the level at which its own transaction commits.
LEVELS = "CREATE TABLE t (id int, it text DEFAULT current_setting('synchronous_commit'))"


@pytest.mark.parametrize(("default", "level"), [("local", "on"), ("remote_write", "on"), ("remote_apply",) * 2])
def test_a_commit_waits_for_a_synchronous_standby(address: str, tmp_path: Path, default: str, level: str) -> None:
    database = create(address, LEVELS)
    database.query(f"ALTER DATABASE {database.url.rpartition('/')[2]} SET synchronous_commit = {default}")
    with database.launch(tmp_path, "[{'id': n}]") as job:
        job.await_protection()
        job.send("in", 1)
        assert wait_for(database.values) == [level]


def test_a_commit_is_synced_after_a_reload_has_turned_that_off(address: str, tmp_path: Path) -> None:
    database = create(address, LEVELS)
    with database.launch(tmp_path, "[{'id': n}]") as job:
        job.await_protection()
        job.send("in", 1)
        assert wait_for(database.values) == ["on"]
        database.query("ALTER SYSTEM SET synchronous_commit = off")
        database.query("SELECT pg_reload_conf()")
        wait_for(lambda: database.query("SHOW synchronous_commit") == ["off"])
        job.send("in", 2)
        assert wait_for(lambda: database.query("SELECT it FROM t WHERE id = 2")) == ["on"]


def test_a_number_with_a_point_is_rounded_for_a_column_of_integers(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it bigint)")
    rows = "[dict(it=it) for it in (250.0, -2.5, 1e18, __import__('decimal').Decimal('3.00'), 7, 1e19)]"
    assert write(database, tmp_path, rows) == (sorted(["250", "-3", str(10**18), "3", "7"]), 1)


@pytest.mark.parametrize("key", ["int", "numeric"])
def test_an_upserts_key_goes_to_the_column_of_its_name_in_lower_case(address: str, tmp_path: Path, key: str) -> None:
    database = create(address, f"CREATE TABLE t (cardId {key} PRIMARY KEY, it int)")
    assert write(database, tmp_path, "[dict(cardId=1, it=2), dict(cardId=1.0, it=3)]", upsert=True) == (["3"], 0)


AUDITED = """
job = tarn.Job("audited")
requests = job.serve("pay", dict).key_by(lambda _: 0)
requests.reply("pay")
requests.map(lambda it: it["row"]).sink_to_table("t")
"""


def test_no_field_of_a_request_stops_the_job(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, it int)")
    with launch(tmp_path, AUDITED, "--postgres", database.url) as job:
        job.await_protection()
        for number, row in enumerate([{"it": 3, "xmin": 1}, {"id": 1}, {"it": 2}]):
            body = json.dumps({"id": number, "row": row}).encode()
            request = urllib.request.Request(f"{job.variables['TARN_URL']}/serve/pay", body, {"Tarn-Deadline": "15s"})
            urllib.request.urlopen(request, timeout=PATIENCE_S).close()
        assert wait_for(lambda: job.status().get("error") or database.values()) == ["2"]
        assert len(database.query("SELECT 1 FROM tarn_refused")) == 2


def test_a_column_that_the_jobs_own_records_lack_stops_the_job(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it int)")
    assert 'table t has no column "other"; add it' in write(database, tmp_path, "[dict(other=1)]")
