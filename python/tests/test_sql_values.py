"""SQL's words and functions give what DuckDB's do, also for the values that random queries seldom meet."""

import json
import subprocess
import sys
import unicodedata
from pathlib import Path
from random import Random
from typing import Any

import duckdb
import pytest
import test_sql
from sql_oracle.cases import Rehearsal
from support import PROGRAMS
from test_sql import outputs

rehearsal = test_sql.rehearsal

BLANKS = [chr(it) for it in range(1, sys.maxunicode) if chr(it).isspace() or unicodedata.category(chr(it)) == "Zs"]
WORDS = [f"{it}quay{it}shop{it}" for it in BLANKS] + ["İSTANBUL", "\u017f", "\u212a", "ΟΔΟΣ", "STRAßE", "<a>", "a\\b"]


def random_times() -> list[str]:
    random = Random(1)
    ends = ["0001-01-01 00:00:00", "9999-12-31 00:00:00", "1965-12-31 23:59:59.9999999", "1965-01-31 12:00:00.1235"]
    numbers = ([random.randint(1, it) for it in [9999, 12, 28, 23, 59, 59, 9_999_999]] for _ in range(300))
    return ends + ["{:04}-{:02}-{:02} {:02}:{:02}:{:02}.{:07}".format(*it) for it in numbers]


def both(rehearsal: Rehearsal, expression: str, kind: str, values: list[str]) -> list[tuple[str, Any, Any]]:
    """Each value, with what Tarn and DuckDB make of it as `s`."""
    tables = f"CREATE TABLE t (id INT, s {kind}); CREATE TABLE o (id INT, v TEXT);"
    query = f"INSERT INTO o SELECT id, ({expression})::TEXT FROM t"
    with duckdb.connect() as database:
        database.execute(tables).executemany("INSERT INTO t VALUES (?, ?)", list(enumerate(values)))
        expected = database.execute(query).execute("FROM o ORDER BY id").fetchall()
    written = outputs(rehearsal, tables + query, [{"id": id, "s": it} for id, it in enumerate(values)])["o"]
    return [(value, own["v"], right) for value, own, (_, right) in zip(values, written, expected, strict=True)]


@pytest.mark.parametrize(
    "expression",
    [
        "length(s) * 1_000 + 0.000_5",
        "length(s) /*! * 100 */",
        "trim(s)",
        "ltrim(s) || rtrim(s)",
        r"regexp_extract(s, '\S+')",
        r"regexp_extract(s, '[^\s]+[\S]')",
        r"regexp_matches(s, 'y\ss|\<a\>')",
        "s ILIKE '%istanbul%' OR s ILIKE 's' OR s ILIKE 'k'",
        r"s NOT ILIKE 'οδο_' AND s NOT ILIKE 'A\B'",
        # DuckDB lowers only ASCII in the pattern if it knows that the text has nothing else.
        "'istanbul é' ILIKE (s || ' É')",
    ],
)
def test_odd_texts(rehearsal: Rehearsal, expression: str) -> None:
    assert [it for it in both(rehearsal, expression, "TEXT", WORDS) if it[1] != it[2]] == []


@pytest.mark.parametrize(
    "expression",
    [
        "s",
        "s::DATE",
        "s::TIMESTAMP(3)",
        *(f"date_trunc('{it}', s)::TIMESTAMP" for it in ["year", "quarter", "month", "week", "day", "hour", "second"]),
        "date_diff('day', TIMESTAMP '2000-01-01 00:00:00', s)",
    ],
)
def test_times_of_any_year(rehearsal: Rehearsal, expression: str) -> None:
    assert [it for it in both(rehearsal, expression, "TIMESTAMP", random_times()) if it[1] != it[2]] == []


@pytest.mark.parametrize(
    ("kind", "usual"),
    [
        ("BOOLEAN", ["true", "FALSE", "t", "yes", "No", "0", "1"]),
        ("DATE", ["2030-01-31", "2030-1-5", "2030-01-31T12:00:00"]),
        ("TIMESTAMP", ["2030-01-31", "2030-01-31 12:00:59.25", "2030-01-31T12:00:00Z"]),
    ],
)
def test_a_cast_takes_no_spelling_that_duckdb_refuses(rehearsal: Rehearsal, kind: str, usual: list[str]) -> None:
    random, texts = Random(1), [*usual, "on", "20300131", "2030-01-31 120000", "2030-01-31 12:00:60"]
    for text in random.choices(usual, k=600):
        at = random.randrange(len(text) + 1)
        texts.append(text[:at] + random.choice(["", *"016 tTz:."]) + text[at + random.randrange(4) :])
    results = both(rehearsal, f"TRY_CAST(s AS {kind})", "TEXT", texts)
    assert all(own for _, own, _ in results[: len(usual)])
    assert [it for it in results if it[1] not in (None, it[2])] == []


@pytest.mark.parametrize("name", ['"@timestamp"', "user", "view", "top", "values"])
def test_a_column_may_have_an_ordinary_name(rehearsal: Rehearsal, name: str) -> None:
    sql = f"CREATE TABLE t ({name} INT); CREATE TABLE o (v INT); INSERT INTO o SELECT {name} FROM t WHERE {name} > 1"
    assert outputs(rehearsal, sql, [{name.strip('"'): it} for it in (1, 2)])["o"] == [{"v": 2}]


def test_a_count_of_time_may_have_a_fraction(rehearsal: Rehearsal) -> None:
    sql = """CREATE TABLE t (at TIMESTAMP) WITH (timestamp_unit = 's'); CREATE TABLE o (at TIMESTAMP);
        INSERT INTO o SELECT at FROM t"""
    written = outputs(rehearsal, sql, [{"at": it} for it in (1700000000.25, 1700000000.9999995, -1e-7)])["o"]
    times = ["2023-11-14T22:13:20.25Z", "2023-11-14T22:13:20.999999Z", "1969-12-31T23:59:59.999999Z"]
    assert [it["at"] for it in written] == times


def test_an_avro_schema_may_name_its_types(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SCHEMA_REGISTRY_URL", "http://127.0.0.1:1")
    fields = {
        "sold TEXT": {"type": "enum", "name": "Currency", "symbols": ["DKK"]},
        "bought TEXT": ["null", "Currency"],
        "name TEXT": {"type": "string", "logicalType": "varchar"},
        "at TIMESTAMP": "long",
    }
    listed = [{"name": column.split()[0], "type": kind} for column, kind in fields.items()]
    schema, columns = json.dumps({"type": "record", "name": "Trade", "fields": listed}), ", ".join(fields)

    def complaint(options: str) -> str:
        sql = f"""CREATE TABLE t ({columns}) WITH (avro_schema = '{schema}'{options}); CREATE TABLE o ({columns});
            INSERT INTO o SELECT * FROM t"""
        with Rehearsal() as own:
            return str(own.run([{"start": {"sql": sql, "parallelism": 1}}]).get("error"))

    assert complaint(", timestamp_unit = 'ms'") == "None"
    assert "column at is TIMESTAMP, which does not fit the type long" in complaint("")


EVENTS = "CREATE TABLE t (n BIGINT, s TEXT, at TIMESTAMP, WATERMARK FOR at AS at);"


def test_views_that_each_add_a_check_to_a_flag_are_planned_in_little_memory(tmp_path: Path) -> None:
    view = "CREATE VIEW v{0} AS SELECT n, n / 100 > {0} OR flagged AS flagged FROM v{1};".format
    views = "CREATE VIEW v0 AS SELECT n, false AS flagged FROM t;" + "".join(view(it + 1, it) for it in range(24))
    rule = "CREATE TABLE o (n BIGINT); INSERT INTO o SELECT n FROM v24 WHERE flagged"
    (tmp_path / "job.sql").write_text(EVENTS + views + rule)
    command = ["prlimit", f"--as={3 << 30}", str(PROGRAMS / "tarn-sql"), str(tmp_path / "job.sql"), "describe"]
    subprocess.run(command, capture_output=True, check=True)


@pytest.mark.parametrize(
    "keys",
    [
        ("(n + 1) * 2", "n + 1 * 2"),
        ("n - (n - 1)", "n - n - 1"),
        ("(n > 0 OR n = 0) AND n = 0", "n > 0 OR n = 0 AND n = 0"),
    ],
)
def test_keys_that_differ_only_in_their_brackets_can_be_grouped_by_together(
    rehearsal: Rehearsal, keys: tuple[str, str]
) -> None:
    query = "SELECT ({0})::INT, ({1})::INT FROM t GROUP BY date_trunc('hour', \"at\"), {0}, {1}".format(*keys)
    rows = outputs(
        rehearsal, f"{EVENTS} CREATE TABLE o (a INT, b INT); INSERT INTO o {query}", [{"n": 5, "at": "2024-01-01"}]
    )
    expected = duckdb.execute(f"WITH t AS (SELECT 5 AS n, TIMESTAMP '2024-01-01' AS \"at\") {query}").fetchall()
    assert [(it["a"], it["b"]) for it in rows["o"]] == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a, b FROM v",
        "SELECT max(a), max(b) FROM v GROUP BY date_trunc('hour', at)",
        "SELECT a, b FROM v GROUP BY date_trunc('hour', at), b, a",
        "SELECT max(a) OVER w, max(b) OVER w FROM v WINDOW w AS (ORDER BY at ROWS 1 PRECEDING)",
        "SELECT max(a), max(b) FROM (SELECT * FROM v UNION ALL SELECT * FROM v) GROUP BY date_trunc('hour', at)",
    ],
)
def test_a_cast_to_milliseconds_is_not_taken_for_the_exact_one(rehearsal: Rehearsal, query: str) -> None:
    view = "CREATE VIEW v AS SELECT at, s::TIMESTAMP(3) AS a, s::TIMESTAMP AS b FROM t;"
    sql = f"{EVENTS} {view} CREATE TABLE o (a TIMESTAMP, b TIMESTAMP); INSERT INTO o {query}"
    rows = outputs(rehearsal, sql, [{"s": "2024-01-01 09:00:59.9997", "at": "2024-01-01"}])["o"]
    assert rows == [{"a": "2024-01-01T09:01:00Z", "b": "2024-01-01T09:00:59.9997Z"}]


def test_the_meanings_of_operators_and_literals_are_those_that_released_jobs_have_stored(tmp_path: Path) -> None:
    tests = "n = 1 AND n <> 2 OR n < 3 AND n <= 4 OR n > 5.5 AND n >= -6"
    tests += " OR s IS DISTINCT FROM 'a' OR true IS NOT DISTINCT FROM NULL"
    total = f"sum((n + 1 - 2) * 3 % 4) FILTER (WHERE {tests}) OVER (ORDER BY at ROWS 1 PRECEDING)"
    (tmp_path / "job.sql").write_text(f"{EVENTS} CREATE TABLE o (n BIGINT); INSERT INTO o SELECT {total} FROM t")
    assert "o.sum-416297 " in subprocess.check_output(
        [PROGRAMS / "tarn-sql", tmp_path / "job.sql", "stages"], text=True
    )
