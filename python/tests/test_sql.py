"""SQL's answers, its failing rows and its refusals."""

import json
import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from datetime import UTC, datetime
from random import Random
from typing import Any

import duckdb
import pytest
from sql_oracle import cases
from sql_oracle.cases import Rehearsal
from sql_oracle.expressions import Column
from sql_oracle.queries import Queries
from sql_oracle.tables import Table
from support import ROOT

SEEDS_EACH = 60
TABLES = """CREATE TABLE t (k TEXT, n BIGINT, x DOUBLE, d DECIMAL(38, 2), ts TIMESTAMP, WATERMARK FOR ts AS ts);
CREATE TABLE plain (k TEXT, ts TIMESTAMP); CREATE TABLE o (v TEXT);
"""
WINDOWS = "TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE))"
CHANGING = (
    "CREATE TABLE c (k TEXT, n INT, ts TIMESTAMP METADATA FROM 'source.timestamp', WATERMARK FOR ts AS ts, "
    "PRIMARY KEY (k) NOT ENFORCED) WITH (format = 'debezium-json');"
)
HOPS = "TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '2' MINUTE))"


@pytest.fixture(scope="module")
def rehearsal() -> Iterator[Rehearsal]:
    with Rehearsal() as it:
        yield it


def outputs(rehearsal: Rehearsal, sql: str, *steps: list[Any]) -> dict[str, list[Any]]:
    sent = [{"send": [["t", "", it if isinstance(it, str) else json.dumps(it)] for it in rows]} for rows in steps]
    reply = rehearsal.run([{"start": {"sql": sql, "parallelism": 1, "seed": 1}}, *sent, "end"])
    assert "error" not in reply, reply["error"]
    return {stream: [json.loads(it) for it in messages] for stream, messages in reply["outputs"].items()}


@pytest.mark.parametrize("first", range(0, 4 * SEEDS_EACH, SEEDS_EACH))
def test_random_queries_agree_with_duckdb(first: int) -> None:
    complaints, counts = cases.check(range(first, first + SEEDS_EACH))
    assert not complaints, "\n\n".join(complaints)
    assert counts["queries_with_rows"] > counts["queries"] / 2


def test_the_generator_and_the_manual_have_every_function() -> None:
    randoms = map(Random, range(3000))
    text = "".join(Queries(it, [Table("t", 0, [])]).query(1).tarn for it in randoms).lower()
    manual = (ROOT / "docs/sql.md").read_text()
    names = set(json.loads(subprocess.check_output([cases.REHEARSE, "functions"])))
    # No oracle can know what these give. They have a test of their own.
    logged = {"now", "current_timestamp", "random"}
    assert {
        it for it in names - logged if not re.search(rf"\b{it}\(| {re.escape(it)} ".replace("||", r"\|\|"), text)
    } == set()
    other_spellings = {"current_timestamp", "ceiling", "pow", "char_length", "substr", "instr", "||"}
    assert {it for it in names - other_spellings if not re.search(rf"`{it}[`(]", manual)} == set()


def test_a_wrong_row_is_noticed() -> None:
    columns = [Column("n", "int"), Column("x", "double", is_exact=False)]
    rows = [(1, 0.5), (1, 0.5), (None, None)]
    assert cases.difference(columns, rows, [(None, None), (1, 0.5 + 1e-12), (1, 0.5)]) is None
    for written in [
        rows[1:],
        [*rows, rows[0]],
        [(1, 0.501), *rows[1:]],
        [(2, 0.5), *rows[1:]],
        [*rows[:2], (None, 0.0)],
    ]:
        assert cases.difference(columns, rows, written)


@pytest.mark.parametrize(
    "expression",
    [
        "n + n",
        "n - 2",
        "n * n",
        "-n",
        "abs(n)",
        "n // -1",
        "7 // n",
        "7 % n",
        "7 / n",
        "n::INT",
        "x * x",
        "x::BIGINT",
        "sqrt(x)",
        "ln(x)",
    ]
    + ["d + d", "d * 10", "d::DECIMAL(5, 1)", "d::BIGINT", "x::DECIMAL(9, 2)", "k::BIGINT", "k::DOUBLE", "k::DATE"],
)
def test_just_the_rows_that_fail_in_duckdb_are_dead_letters(rehearsal: Rehearsal, expression: str) -> None:
    columns = {
        "n": [0, 5, -(2**63), 2**63 - 1, 2**31, -7],
        "x": [0.0, 2.5, -1.0, 1e300, 1e10, 4.0],
        "d": ["0", "1.25", "9" * 36, "-" + "9" * 36, "10000", "-3"],
        "k": ["7", "seven", "2024-02-29", "2024-02-30", "1e400", ""],
    }
    rows = [
        {"id": id} | dict(zip(columns, values, strict=True))
        for id, values in enumerate(zip(*columns.values(), strict=True))
    ]
    declared = "CREATE TABLE t (id INT, n BIGINT, x DOUBLE, d DECIMAL(38, 2), k TEXT);"
    with duckdb.connect() as database:
        database.execute(declared).executemany("INSERT INTO t VALUES ($id, $n, $x, $d, $k)", rows)
        failing = f"SELECT id FROM t WHERE coalesce(TRY({expression})::TEXT, 'nan') IN ('nan', '-nan', 'inf', '-inf')"
        expected = [id for (id,) in database.execute(failing).fetchall()]
    query = f"CREATE TABLE o (id INT); INSERT INTO o SELECT id FROM t WHERE ({expression}) IS NOT NULL"
    written = outputs(rehearsal, f"SET dead_letters = 'failed'; {declared} {query}", rows)
    assert expected and [it["record"]["id"] for it in written["failed"]] == expected
    assert [it["id"] for it in written["o"]] == [it["id"] for it in rows if it["id"] not in expected]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 6 // n FROM t WHERE n <> 0",
        "SELECT 3 FROM t WHERE n <> 0 AND 6 // n > 1",
        "SELECT 3 FROM t WHERE NOT (n = 0 OR 6 / n < 1)",
        "SELECT v FROM (SELECT CASE WHEN n <> 0 THEN 6 // n END AS v FROM t) WHERE v > 0",
    ],
)
def test_a_condition_guards_what_follows_it(rehearsal: Rehearsal, query: str) -> None:
    sql = f"CREATE TABLE t (n INT); CREATE TABLE o (v INT); INSERT INTO o {query}"
    assert outputs(rehearsal, sql, [{"n": 0}, {"n": 2}, {}, {"n": 2}])["o"] == [{"v": 3}] * 2


def test_sums_are_exact_and_checked(rehearsal: Rehearsal) -> None:
    frame = "OVER (ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING)"
    sql = f"""{TABLES} SET dead_letters = 'failed'; CREATE TABLE xs (x DOUBLE); CREATE TABLE ns (n BIGINT);
        INSERT INTO xs SELECT sum(x) {frame} FROM t; INSERT INTO ns SELECT sum(n) {frame} AS total FROM t"""
    values = [(1e20, 2**63 - 1), (1.0, 1), (1.0, 1)]
    written = outputs(
        rehearsal, sql, [{"x": x, "n": n, "ts": f"2024-01-01 00:00:0{at}"} for at, (x, n) in enumerate(values)]
    )
    assert [it["x"] for it in written["xs"]] == [1e20, 1e20, 2.0]
    assert [it["n"] for it in written["ns"]] == [2**63 - 1, 2]
    assert [it["reason"] for it in written["failed"]] == ["the sum in total does not fit in a BIGINT"]


def test_bad_and_late_messages_are_set_aside_with_the_cause(rehearsal: Rehearsal) -> None:
    settings = "SET dead_letters = 'failed'; SET late_rows = 'late';"
    sql = f"{TABLES} {settings} INSERT INTO o SELECT max(k) FROM {WINDOWS} GROUP BY window_start"
    at = "2024-01-01 00:05:00"
    bad = ["[1]", {"k": "a"}, {"n": 1.5, "ts": at}, {"ts": 1704067500000}, {"ts": "1969-01-01 00:00:00"}]
    written = outputs(
        rehearsal,
        sql,
        [*bad, '\ufeff{"K": "b", "n": 2.0, "ts": "2024-01-01T00:05:00Z"}'],
        [{"k": "z", "ts": "2024-01-01"}],
    )
    assert written["o"] == [{"v": "b"}]
    causes = [
        "expected an object",
        "column ts is null",
        "1.5, which is no BIGINT",
        "timestamp_unit = 'ms'",
        "before 1970",
    ]
    assert all(cause in letter["reason"] for cause, letter in zip(causes, written["failed"], strict=True))
    assert written["late"] == [{"stage": "o.windows", "record": {"k": "z", "ts": "2024-01-01T00:00:00Z"}}]


@pytest.mark.parametrize("keys", ["1, 2, 3", "n, 1, n", "2, n, 1, 1"])
def test_a_key_may_be_grouped_by_twice(rehearsal: Rehearsal, keys: str) -> None:
    sql = f"""{TABLES} CREATE TABLE p (a INT, b INT, c INT, d INT); INSERT INTO p SELECT n, again, c, total FROM (
        SELECT date_trunc('hour', ts), n, n AS again, count(*) AS c, sum(n) AS total FROM t GROUP BY {keys})"""
    assert outputs(rehearsal, sql, [{"n": 7, "ts": "2024-01-01"}] * 2) == {"p": [{"a": 7, "b": 7, "c": 2, "d": 14}]}


def test_a_left_joins_condition_guards_those_after_it(rehearsal: Rehearsal) -> None:
    sql = f"""{TABLES} INSERT INTO o SELECT b.k FROM t a
        LEFT JOIN t b ON a.k = b.k AND a.ts = b.ts AND a.n <> 0 AND 10 // a.n > 0"""
    rows = [{"k": str(n), "n": n, "ts": "2024-01-01"} for n in [0, 5]]
    assert sorted(str(it["v"]) for it in outputs(rehearsal, sql, rows)["o"]) == ["5", "None"]


def test_a_left_joins_condition_guards_every_key(rehearsal: Rehearsal) -> None:
    sql = f"""{TABLES} INSERT INTO o SELECT b.k FROM t a
        LEFT JOIN t b ON a.n > 0 AND a.n = b.n AND b.n = CAST(a.k AS BIGINT) AND a.ts = b.ts"""
    rows = [{"k": k, "n": n, "ts": "2024-01-01"} for k, n in [("none", 0), ("5", 5)]]
    assert sorted(str(it["v"]) for it in outputs(rehearsal, sql, rows)["o"]) == ["5", "None"]


@pytest.mark.parametrize(
    "join",
    [
        "JOIN t b ON a.ts = b.ts AND b.n BETWEEN 1 AND a.n AND 10 // a.n > 0",
        "JOIN t b ON a.ts = b.ts AND a.n > b.n - 1 AND b.n <> 0 AND 10 // a.n > 0 AND 10 // b.n > 0",
        ", t b WHERE a.ts = b.ts AND b.n BETWEEN 1 AND a.n AND 10 // a.n > 0",
        "JOIN t b ON a.ts = b.ts AND a.n + 1 > 1 AND b.n = 25 // a.n",
    ],
)
def test_an_inner_joins_condition_is_not_moved_before_its_guard(rehearsal: Rehearsal, join: str) -> None:
    rows = [{"k": str(n), "n": n, "ts": "2024-01-01"} for n in [0, 5]]
    assert outputs(rehearsal, f"{TABLES} INSERT INTO o SELECT a.k FROM t a {join}", rows)["o"] == [{"v": "5"}]


def test_all_readers_of_a_sample_get_the_same_rows(rehearsal: Rehearsal) -> None:
    sql = f"""{TABLES} INSERT INTO o WITH chosen AS (SELECT k FROM t WHERE random() < 0.5)
        SELECT k FROM chosen UNION ALL SELECT k FROM chosen"""
    rows = outputs(rehearsal, sql, [{"k": str(it), "ts": "2024-01-01"} for it in range(100)])["o"]
    assert set(Counter(it["v"] for it in rows).values()) == {2}


def test_times_reach_the_end_of_9999(rehearsal: Rehearsal) -> None:
    sql = "CREATE TABLE t (at TIMESTAMP); CREATE TABLE o (at TIMESTAMP); INSERT INTO o SELECT at FROM t"
    times = ["9999-12-31 00:00:00", "9999-12-31T23:59:59.999999Z", "9999-12-31T01:00:00+01:00", "0001-01-01"]
    assert [it["at"] for it in outputs(rehearsal, sql, [{"at": it} for it in times])["o"]] == [
        "9999-12-31T00:00:00Z",
        "9999-12-31T23:59:59.999999Z",
        "9999-12-31T00:00:00Z",
        "0001-01-01T00:00:00Z",
    ]


def test_just_the_valid_objects_are_read_and_as_python_reads_them(rehearsal: Rehearsal) -> None:
    sql = """SET dead_letters = 'failed'; CREATE TABLE t (k TEXT, n BIGINT); CREATE TABLE o (k TEXT, n BIGINT);
        INSERT INTO o SELECT k, n FROM t"""
    random, messages, expected = Random(1), [], []
    values = [
        "0",
        "-0",
        "-17",
        "999999999999999999",
        "-9223372036854775808",
        "1.5e3",
        "true",
        "null",
        '[1, {"k": "}"}]',
    ]
    values += [
        json.dumps("abcdefghijklmnopqrs"[:size] + end, ensure_ascii=size == 9) for size in range(18) for end in 'é"\n\\'
    ]
    for _ in range(4000):
        fields = [f'"k":{random.choice(values)}', f'"n":{random.choice(values[:5])}', f'"x" :\t{random.choice(values)}']
        text = "{" + ",".join(random.sample(fields, random.randint(0, 3))) + "}"
        at = random.randrange(len(text) + 1)
        messages.append(
            text := text[:at] + random.choice(["", "", *' \t\x01"\\,:{}[0-e']) + text[at + random.randrange(2) :]
        )
        try:
            row = json.loads(text)
            if isinstance(row, dict) and (
                row.get("n") is None or (type(row["n"]) is int and -(2**63) <= row["n"] < 2**63)
            ):
                expected.append((row.get("k"), row.get("n")))
        except ValueError:
            pass
    written = outputs(rehearsal, sql, messages)
    assert len(written["o"]) == len(expected) > 1000 and len(written["failed"]) == len(messages) - len(expected) > 1000
    for row, (k, n) in zip(written["o"], expected, strict=True):
        assert (row["k"] if k is None or isinstance(k, str) else json.loads(row["k"]), row["n"]) == (k, n)


def test_a_time_is_read_alike_in_its_usual_form_and_in_any_other(rehearsal: Rehearsal) -> None:
    sql = """SET dead_letters = 'failed'; CREATE TABLE t (n INT, at TIMESTAMP); CREATE TABLE o (n INT, at TIMESTAMP);
        INSERT INTO o SELECT n, at FROM t"""
    random, times = Random(1), []
    for _ in range(1000):
        year, *rest = (random.randrange(it) for it in [10_000, 14, 33, 26, 62, 62])
        times.append("{:04}-{:02}-{:02} {:02}:{:02}:{:02}".format(year, *rest) + ".1234567"[: random.randrange(9)])
    usual, other = (
        outputs(rehearsal, sql, [{"n": n, "at": it + end} for n, it in enumerate(times)]) for end in ["", "+00:00"]
    )
    assert usual["o"] == other["o"] and 300 < len(usual["o"]) < 900


def test_options_and_listed_columns(rehearsal: Rehearsal) -> None:
    sql = """CREATE TABLE bids (`dateTime` TIMESTAMP) WITH ('stream' = 't', 'format' = 'json', 'timestamp_unit' = 'ms');
        CREATE TABLE o (rest INT, seenAt TIMESTAMP) WITH (stream = 'Out.1');
        INSERT INTO o (seenat) (SELECT "DateTime" FROM Bids)"""
    assert outputs(rehearsal, sql, [{"dateTime": 1704067500250}]) == {
        "Out.1": [{"rest": None, "seenAt": "2024-01-01T00:05:00.25Z"}]
    }


def test_now_and_random_are_logged_and_drawn_once_for_a_row(rehearsal: Rehearsal) -> None:
    """Each step is replayed, and would fail if it drew other numbers."""
    sql = """CREATE TABLE t (n INT);
        CREATE TABLE o (a DOUBLE, b DOUBLE, c DOUBLE, at TIMESTAMP, is_same BOOLEAN, is_middling BOOLEAN);
        INSERT INTO o SELECT r, r, s, now(), now() = current_timestamp, random() BETWEEN 0.4 AND 0.6
        FROM (SELECT random() AS r, random() AS s FROM t) WHERE r < 0.5"""
    rows = outputs(rehearsal, sql, *[[{}] * 200] * 10)["o"]
    assert 900 < len(rows) < 1100 and len({it["a"] for it in rows}) == len(rows)
    assert all(0 <= it["a"] == it["b"] < 0.5 and it["c"] != it["a"] and it["is_same"] for it in rows)
    assert {datetime.fromisoformat(it["at"]) for it in rows} == {datetime(2030, 1, 1, tzinfo=UTC)}
    assert 0.16 < sum(it["is_middling"] for it in rows) / len(rows) < 0.24


def test_long_expressions_and_chains_of_views_run_or_are_refused(rehearsal: Rehearsal) -> None:
    views = "".join(f"CREATE VIEW v{it + 1} AS SELECT n + n AS n FROM v{it};" for it in range(60))
    start = "CREATE TABLE t (n INT); CREATE TABLE o (n BIGINT); CREATE VIEW v0 AS SELECT n FROM t;"
    assert outputs(rehearsal, f"{start} {views} INSERT INTO o SELECT n FROM v60", [{"n": 1}])["o"] == [{"n": 2**60}]
    assert outputs(rehearsal, f"{start} INSERT INTO o SELECT {' + '.join('n' * 190)} FROM t", [{"n": 1}])["o"] == [
        {"n": 190}
    ]
    reply = rehearsal.run(
        [{"start": {"sql": f"{start} INSERT INTO o SELECT {' + '.join('n' * 5000)} FROM t", "parallelism": 1}}]
    )
    assert "operators deep" in reply["error"]


# The mark is where the refusal must point.
REFUSED = {
    "SELECT ¤kk FROM t": "no column kk here, only k, n, x, d, ts",
    "SELECT k FROM t WHERE ¤t.m > 1": "no column t.m",
    "SELECT k FROM ¤nowhere": "nowhere",
    "SELECT k FROM t WHERE ¤)": "Expected: an expression",
    "SELECT ¤md5(k) FROM t": "the function md5 is not supported",
    "SELECT ¤median(n) OVER (ORDER BY ts) FROM t": "the function median",
    "SELECT k FROM (SELECT * FROM t) WHERE ¤k > 1": "cannot mix",
    "SELECT k FROM t WHERE ¤k = 1": "cannot mix TEXT with BIGINT",
    "SELECT upper(¤n) FROM t": "upper takes TEXT",
    "SELECT ¤x::TEXT FROM t": "CAST from DOUBLE to TEXT",
    "SELECT k FROM t WHERE regexp_matches(¤k, '(')": "unclosed group",
    "SELECT k FROM t WHERE ¤ts - ts > INTERVAL '1' HOUR": "date_diff",
    "SELECT k FROM t WHERE ¤n & 1 = 0": "the operator &",
    "SELECT k FROM t WHERE ¤k IN (SELECT k FROM plain)": "IN with a subquery",
    "¤SELECT DISTINCT k FROM t": "DISTINCT",
    "SELECT k FROM t UNION ¤SELECT k FROM t": "use UNION ALL",
    "SELECT k FROM t EXCEPT ¤SELECT k FROM t": "EXCEPT",
    "SELECT k FROM t ORDER BY ¤k": "ORDER BY",
    "SELECT k FROM t LIMIT ¤3": "LIMIT",
    "SELECT k FROM t GROUP BY ¤k": "without a window",
    "SELECT ¤max(k) FROM t": "without a window",
    "SELECT ¤max(k) OVER (PARTITION BY n ORDER BY ts) FROM t": "UNBOUNDED PRECEDING",
    "SELECT ¤max(k) OVER (PARTITION BY n) FROM t": "needs ORDER BY the event time",
    "SELECT ¤max(k) OVER (ORDER BY ts ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM t": "FOLLOWING",
    "SELECT ¤max(k) OVER (ORDER BY ts RANGE INTERVAL '1' MONTH PRECEDING) FROM t": "no length of time",
    "SELECT ¤max(k) OVER (ORDER BY ts RANGE 5 PRECEDING) FROM t": "no length of time",
    "SELECT max(k) OVER (ORDER BY ¤n ROWS 1 PRECEDING) FROM t": "must go by the event time",
    "SELECT max(k) OVER (ORDER BY ¤ts ROWS 1 PRECEDING) FROM plain": "WATERMARK",
    "SELECT k FROM t QUALIFY ¤row_number() OVER (PARTITION BY k ORDER BY ts) = 1": "without a period",
    "SELECT ¤sum(DISTINCT n) OVER (ORDER BY ts ROWS 1 PRECEDING) FROM t": "DISTINCT is not supported for sum",
    f"SELECT ¤k FROM {WINDOWS} GROUP BY window_start": "GROUP BY",
    f"SELECT k FROM {HOPS} GROUP BY ¤k": "without a window",
    f"SELECT max(k) FROM {HOPS} WHERE ¤window_start > ts GROUP BY window_start": "use HAVING",
    "SELECT max(k) FROM t GROUP BY ¤TUMBLE(ts, INTERVAL '1' MINUTE)": "belongs in FROM",
    "SELECT t.k FROM t JOIN t AS u ON ¤t.k = u.k": "without bounds",
    "SELECT t.k FROM t JOIN t AS u ON ¤t.ts BETWEEN u.ts AND u.ts": "without equal keys",
    "SELECT t.k FROM t ¤ASOF JOIN t AS u ON t.k = u.k AND t.ts >= u.ts": "FOR SYSTEM_TIME AS OF",
    "SELECT t.k FROM t JOIN plain FOR SYSTEM_TIME AS OF ¤t.ts ON t.k = plain.k": "needs a WATERMARK",
    "SELECT t.k FROM t JOIN t FOR SYSTEM_TIME AS OF t.ts u ON t.k = u.k AND ¤u.n > 0": "only equal keys",
    "SELECT t.k FROM t LEFT JOIN t u ON t.k = u.k AND t.ts = u.ts AND ¤t.n > u.n": "in a LEFT JOIN",
    "SELECT t.k FROM t FULL JOIN ¤t AS u ON t.k = u.k": "FULL JOIN",
}
REFUSED_STATEMENTS = {f"INSERT INTO o {query}": words for query, words in REFUSED.items()} | {
    "¤INSERT INTO o SELECT k, k FROM t": "gives 2 columns",
    "¤INSERT INTO o SELECT n FROM t": "column v is TEXT",
    f"¤INSERT INTO o SELECT k FROM {HOPS}": "only with GROUP BY",
    "¤INSERT INTO plain SELECT * FROM plain": "both writes and reads",
    "¤CREATE VIEW v AS SELECT * FROM t JOIN t u ON t.ts = u.ts": "two columns named k",
    "¤DELETE FROM t": "DELETE is not supported",
    "CREATE VIEW unused AS SELECT ¤kk FROM t": "no column kk",
    "CREATE TABLE u (a INT, ¤b REAL)": "the type REAL",
    "CREATE TABLE u (a INT, ¤PRIMARY KEY (a))": "PRIMARY KEY",
    "¤-- one\rCREATE TABLE u (a INT)": "carriage return",
    "CREATE TABLE u (a INT) WITH (¤debezium_columns = '')": "only in a table from Debezium",
    f"{CHANGING} ¤INSERT INTO o SELECT k FROM c": "can only be joined",
    f"{CHANGING} INSERT INTO ¤c SELECT k, n, ts FROM t": "can only be read",
    f"{CHANGING} INSERT INTO o SELECT c.k FROM t JOIN c FOR SYSTEM_TIME AS OF t.ts ON ¤t.n = c.n": "PRIMARY KEY",
    f"{CHANGING} ¤INSERT INTO o SELECT c.k FROM t JOIN c ON t.k = c.k AND t.ts = c.ts": "can only be joined",
    "CREATE TABLE u (a INT, WATERMARK FOR ¤a AS a)": "no TIMESTAMP column a",
    "CREATE TABLE u (a INT) WITH (¤topic = 'a')": "no option topic",
    "CREATE TABLE u (a INT) ¤CREATE TABLE v (a INT)": "semicolon",
}


@pytest.mark.parametrize(("statement", "words"), REFUSED_STATEMENTS.items())
def test_a_refusal_has_a_name_and_a_place(rehearsal: Rehearsal, statement: str, words: str) -> None:
    reply = rehearsal.run([{"start": {"sql": TABLES + statement.replace("¤", ""), "parallelism": 1}}])
    reason = reply["error"].split("\n    ")[0] if "unclosed" not in words else reply["error"]
    assert reason.startswith(f"job.sql, line 3, column {statement.index('¤') + 1}: ") and words in reason
