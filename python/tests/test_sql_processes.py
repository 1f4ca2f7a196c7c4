"""SQL jobs as real processes, from the wheel."""

import base64
import http.server
import io
import json
import os
import re
import subprocess
import tempfile
import threading
from collections import Counter
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from typing import Any

import duckdb
import fastavro
import pytest
from sql_oracle import cases
from sql_oracle.expressions import Column
from sql_oracle.tables import DEFINITIONS, Table, message, random_table
from support import PROGRAMS, ROOT, Launcher, reserve_port, server, wait_for

OVER = "SELECT id, sum(n) OVER (PARTITION BY k ORDER BY ts RANGE INTERVAL '30' SECOND PRECEDING) AS total FROM one"


def test_the_manuals_walk_through_works_as_pasted(tmp_path: Path) -> None:
    section = (ROOT / "docs/sql.md").read_text().split("\n## ")[1]
    with reserve_port() as port:
        address = f"127.0.0.1:{port.getsockname()[1]}"
        settings = {"TARN_HTTP": address, "TARN_URL": f"http://{address}", "TARN_DISK_RESERVE": "1MiB"}
        variables = os.environ | settings | {"PATH": f"{PROGRAMS}:{os.environ['PATH']}"}
        script = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
        printed = subprocess.check_output(
            ["timeout", "180", "bash", "-ec", script], env=variables, cwd=tmp_path, text=True
        )
    assert re.search(r"alerts\.spent +each row's part in the sum, for 1h", printed)
    assert re.findall(r'"spent":(\d+)', printed) == ["110000", "120000", "120000", "145000"]
    assert '{"id":6,"euros":999.99}' in printed


def test_a_mistake_is_shown_in_its_line_before_anything_starts(tmp_path: Path) -> None:
    (tmp_path / "job.sql").write_bytes(
        "\ufeffCREATE TABLE t (n INT); CREATE TABLE o (n INT);\r\nINSERT INTO o SELECT m FROM t".encode()
    )
    for words in [["run"], ["sql", "check"]]:
        done = subprocess.run([PROGRAMS / "tarn", *words, "job.sql"], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 1
        assert done.stderr.splitlines() == [
            "error: job.sql, line 2, column 22: there is no column m here, only n",
            "    INSERT INTO o SELECT m FROM t",
            "                         ^",
        ]
    assert os.listdir(tmp_path) == ["job.sql"]


def test_a_comment_ends_with_any_kind_of_line_end(tmp_path: Path) -> None:
    lines = ["CREATE TABLE t (n INT); -- in", "CREATE TABLE o (n INT); -- out", "INSERT INTO o SELECT n FROM t;", ""]
    for end in ["\r", "\r\n"]:
        (tmp_path / "job.sql").write_bytes(end.join(lines).encode())
        assert b"writes o" in subprocess.check_output([PROGRAMS / "tarn", "sql", "check", "job.sql"], cwd=tmp_path)


def test_answers_are_exact_through_kills_an_edited_file_and_a_rescale(tmp_path: Path) -> None:
    random, file = Random(5), tmp_path / "job.sql"
    table = random_table(random, "one", count=600)
    sql = f"{table.declaration()} CREATE TABLE o (id BIGINT, total BIGINT); INSERT INTO o {OVER};"
    file.write_text(sql)
    rows = [row for _, row in sorted(table.rows, key=lambda it: it[0])]
    # Every partition must get a later row, for the watermark to pass the others.
    rows += [{"id": -it, "ts": "2025-01-01 00:00:00"} for it in range(1, 60)]
    lines = [f'{{"key": "{row["id"]}", "value": {message(random, row)}}}\n' for row in rows]
    with Launcher(tmp_path, flags=["--parallelism=2"], program="job.sql") as job:
        job.await_protection()
        for part in range(3):
            job.tarn("send", "one", input="".join(lines[200 * part : 200 * part + 200]))
            # The worker that takes the dead one's place must not read this.
            file.write_text("half an edit")
            job.kill(part)
            job.await_protection()
            if part == 0:
                file.write_text(sql.replace("'30'", "'40'"))
                refused = subprocess.run(
                    ["tarn", "upgrade", file], env=job.variables, cwd=tmp_path, capture_output=True, text=True
                )
                assert "DISCARD STATE 'o.total' IN VERSION 1;" in refused.stderr
            elif part == 1:
                file.write_text(sql)
                job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=3")
        job.await_protection()
        job.tarn("send", "one", input="".join(lines[600:]))
        written = [(it["id"], it["total"]) for it in job.values("o", 600)]
    with duckdb.connect() as database:
        cases.load(database, table)
        expected = database.execute(OVER).fetchall()
    assert Counter(written) == Counter(expected)


def test_a_job_that_a_row_has_stopped_goes_on_once_it_has_dead_letters(tmp_path: Path) -> None:
    sql = """CREATE TABLE t (n INT, note TEXT, at TIMESTAMP, WATERMARK FOR at AS at); CREATE TABLE o (n BIGINT);
        INSERT INTO o SELECT sum(6 // n) FROM t GROUP BY date_trunc('second', at);"""

    def send(job: Launcher, n: int, second: int) -> None:
        job.send("t", {"n": n, "note": "unread", "at": f"2025-01-01 00:00:0{second}"})

    (tmp_path / "job.sql").write_text(sql)
    with Launcher(tmp_path, flags=["--parallelism=1"], program="job.sql") as job:
        job.await_protection()
        send(job, 1, 1)
        send(job, 2, 2)
        job.values("o", 1)
        # The steps that are replayed have a late row too.
        send(job, 1, 0)
        send(job, 3, 3)
        job.values("o", 2)
        send(job, 0, 3)
        assert "SET dead_letters" in wait_for(lambda: job.status().get("error"))
    (tmp_path / "job.sql").write_text(f"{sql} SET dead_letters = 'failed';")
    with Launcher(tmp_path, flags=["--parallelism=1"], program="job.sql") as job:
        job.await_protection()
        send(job, 1, 4)
        assert job.values("o", 3) == [{"n": 6}, {"n": 3}, {"n": 2}]
        assert [it["record"]["n"] for it in job.values("failed", 1)] == [0]


def test_stored_meanings_never_change(tmp_path: Path) -> None:
    """Or else a new release would refuse the state of every job."""
    (tmp_path / "job.sql").write_text(
        """CREATE TABLE t (card TEXT, cents INT, at TIMESTAMP, WATERMARK FOR at AS at); CREATE TABLE o (n BIGINT);
        INSERT INTO o SELECT sum(cents * 1.5) FILTER (WHERE lower(card) <> 'x')
        OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING) AS spent FROM t WHERE cents // cents > 0"""
    )
    plan = json.loads(subprocess.check_output([PROGRAMS / "tarn-sql", "job.sql", "describe"], cwd=tmp_path))
    hints = plan["terms"]["hints"]
    assert list(hints.pop("INSERT INTO o")) == ['[["t","o.by-card"]]']
    meanings = {stage: it["definition"] for stage, it in hints.items()}
    assert meanings == {"t": "9715963da0351b58", "o.by-card": "efc847060afa353c", "o.spent": "a403e0be6bc7c127"}


def write_parquet(folder: Path, table: Table) -> str:
    with duckdb.connect() as database:
        cases.load(database, table)
        database.execute(f"COPY {table.name} TO '{folder}/{table.name}.parquet'")
    return f"--input={table.name}={folder}/{table.name}.parquet"


def backfilled(folder: Path, *flags: str) -> None:
    command = [str(PROGRAMS / "tarn"), "backfill", "--parallelism=2", "--format=jsonl", *flags, "job.sql"]
    subprocess.run(command, cwd=folder, check=True)


def lines_in(folder: Path) -> list[str]:
    return [line for file in folder.glob("*.jsonl") for line in file.read_text().split("\n") if line]


@pytest.mark.parametrize("seed", range(8))
def test_a_random_backfill_agrees_with_duckdb(tmp_path: Path, seed: int) -> None:
    with duckdb.connect() as database:
        case = cases.case_of(seed, database)
    (tmp_path / "job.sql").write_text(case.sql)
    stages = subprocess.check_output([PROGRAMS / "tarn", "sql", "check", "job.sql"], cwd=tmp_path, text=True)
    inputs = [write_parquet(tmp_path, it) for it in case.tables if f"in the stream {it.name}" in stages]
    backfilled(tmp_path, *inputs, *(f"--output={it}={it}" for it in case.expected))
    for name, (columns, rows) in case.expected.items():
        assert not cases.difference(columns, rows, [cases.parsed(columns, it) for it in lines_in(tmp_path / name)])


def test_every_kind_of_state_goes_from_a_backfill_to_a_live_job(tmp_path: Path) -> None:
    random, recent = Random(3), "(PARTITION BY k ORDER BY ts RANGE INTERVAL '30' SECOND PRECEDING)"
    calls = ["count(DISTINCT name)", "sum(price)", "length(min(note))", "max(n)", "sum(x)", "var_pop(n)"]
    ranged = [re.sub(r"\w+\([\w ]+\)", rf"\g<0> OVER {recent}", it) for it in calls]
    counted = [
        "lag(price, 2) OVER (PARTITION BY k ORDER BY ts, id)",
        "sum(price) OVER (PARTITION BY k ORDER BY ts, id ROWS 3 PRECEDING)",
    ]
    queries = [
        f"SELECT {', '.join(ranged)} FROM known",
        f"SELECT id, {', '.join(counted)}, 0, 0, 0 FROM known",
        f"SELECT {', '.join(calls)} FROM known GROUP BY k, date_trunc('minute', ts)",
        "SELECT a.id, b.id, 0, 0, 0, 0 FROM known a LEFT JOIN known b "
        "ON a.n = b.k AND b.ts > a.ts AND b.ts < a.ts + INTERVAL '3' SECOND",
    ]
    table, columns = random_table(random, "one", count=200), [Column(it, "double", is_exact=False) for it in "abcdef"]
    view, union = "CREATE VIEW known AS SELECT * FROM one WHERE id >= 0;", " UNION ALL ".join(queries)
    output = f"CREATE TABLE o ({', '.join(f'{it.name} DOUBLE' for it in columns)}); INSERT INTO o {union}"
    (tmp_path / "job.sql").write_text(table.declaration() + view + output)
    with duckdb.connect() as database:
        cases.load(database, table)
        expected = database.execute(f"{view} {output}; FROM o").fetchall()
    rows = sorted(table.rows, key=lambda it: it[0])
    backfilled(
        tmp_path,
        write_parquet(tmp_path, replace(table, rows=rows[:100])),
        "--output=o=o",
        "--save=warm",
        "--no-overlap=one",
    )
    early = lines_in(tmp_path / "o")
    with Launcher(tmp_path, flags=["--from=warm", "--parallelism=1"], program="job.sql") as job:
        job.await_protection()
        live = [message(random, row) for _, row in rows[100:]] + ['{"id": -1, "ts": "2025-01-01"}']
        job.tarn("send", "one", input="".join(f'{{"value": {it}}}\n' for it in live))
        later = [json.dumps(it) for it in job.values("o", len(expected) - len(early))]
    assert early and not cases.difference(columns, expected, [cases.parsed(columns, it) for it in early + later])


def avro_schema(clock: str, *more: Any) -> Any:
    types = {
        "id": "long",
        "ts": {"type": "long", "logicalType": "timestamp-micros"},
        "k": "int",
        "name": "string",
        "n": "long",
        "price": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2},
        "x": "double",
        "note": "string",
        "ok": "boolean",
        "seen": {"type": "long", "logicalType": clock},
        "born": {"type": "int", "logicalType": "date"},
    }
    fields = [{"name": name, "type": ["null", kind]} for name, kind in types.items()]
    return {"type": "record", "name": "Row", "fields": [*more, *fields]}


class Registry(http.server.BaseHTTPRequestHandler):
    """Has one schema, and gives any other the id 2."""

    schema = avro_schema("timestamp-millis", {"name": "tags", "type": {"type": "array", "items": "bytes"}})

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"] or 0))
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(
            json.dumps({"schema": json.dumps(self.schema)} if self.command == "GET" else {"id": 2}).encode()
        )

    do_POST = do_GET


def test_rows_of_every_type_go_through_avro(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    table, written = random_table(Random(7), "one", count=200), avro_schema("local-timestamp-micros")
    options = "WITH (format = 'avro', avro_schema = '{}');".format
    (tmp_path / "job.sql").write_text(
        f"""{table.declaration().removesuffix(";")} {options(json.dumps(Registry.schema))}
        CREATE TABLE o ({DEFINITIONS}) {options(json.dumps(written))} INSERT INTO o SELECT * FROM one"""
    )
    lines = []
    for _, row in table.rows:
        zoned = {name: it.replace(tzinfo=UTC) if isinstance(it, datetime) else it for name, it in row.items()}
        fastavro.schemaless_writer(datum := io.BytesIO(), Registry.schema, zoned | {"tags": [b"a"]})
        lines.append(json.dumps({"value_base64": base64.b64encode(b"\0\0\0\0\1" + datum.getvalue()).decode()}))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry) as registry:
        threading.Thread(target=registry.serve_forever, daemon=True).start()
        monkeypatch.setenv("SCHEMA_REGISTRY_URL", f"http://127.0.0.1:{registry.server_port}")
        with Launcher(tmp_path, program="job.sql") as job:
            job.await_protection()
            job.tarn("send", "one", input="\n".join(lines))
            messages = [json.loads(it) for it in job.lines("o", 200)]
        registry.shutdown()
    values = [base64.b64decode(it["value_base64"]) if "value_base64" in it else it["value"].encode() for it in messages]
    rows: list[Any] = [fastavro.schemaless_reader(io.BytesIO(it.removeprefix(b"\0\0\0\0\2")), written) for it in values]
    assert sorted(rows, key=lambda it: it["id"]) == [
        row | {"ts": row["ts"].replace(tzinfo=UTC)} for _, row in table.rows
    ]


def test_rows_go_to_postgresql(tmp_path: Path) -> None:
    (tmp_path / "job.sql").write_text(
        """CREATE TABLE t (d DECIMAL(30, 2), at TIMESTAMP);
        CREATE TABLE o (d DECIMAL(30, 2), at TIMESTAMP, note TEXT) WITH (postgres_table = 'public.sales');
        INSERT INTO o SELECT d * 3, at, NULL FROM t"""
    )
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        with server("postgres", Path(folder), 27660) as address:
            url = f"postgres://tarn:tarn-secret@{address}/tarn"

            def query(sql: str) -> str:
                return subprocess.check_output(["psql", url, "-XAtqc", sql], text=True)

            query("CREATE TABLE sales (d numeric, at timestamp, note text DEFAULT 'none')")
            with Launcher(tmp_path, flags=["--postgres", url], program="job.sql") as job:
                job.await_protection()
                job.send("t", {"d": "11111111111111111111111.11", "at": "2024-01-01T02:00:00+02:00"})
                assert wait_for(lambda: query("TABLE sales")) == "33333333333333333333333.33|2024-01-01 00:00:00|\n"
