"""Open bugs of SQL; see docs/known-issues.md."""

import json
from typing import Any

from known_issues import expect, known_issue
from sql_oracle.cases import Rehearsal

TABLES = """CREATE TABLE t (n BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS ts); CREATE TABLE o (n BIGINT);"""


def refusal(*versions: str) -> str | None:
    """Why the last of these cannot start, or cannot follow the one before."""
    first, *later = ({"sql": TABLES + it, "parallelism": 1} for it in versions)
    with Rehearsal() as rehearsal:
        error: str | None = rehearsal.run([{"start": first}, *({"restart": it} for it in later)]).get("error")
    return error


@known_issue("keys that differ in brackets")
def test_keys_that_differ_only_in_their_brackets_can_be_grouped_by_together() -> None:
    error = refusal("INSERT INTO o SELECT count(*) FROM t GROUP BY date_trunc('hour', ts), (n + 1) * 2, n + 1 * 2;")
    expect(error and "duplicate unqualified field name" in error, None, symptom=True)


def written(*versions: str) -> object:
    """Each version is sent one row, a second after the last."""
    orders: list[Any] = []
    for index, sql in enumerate(versions):
        orders.append({"restart" if index else "start": {"sql": TABLES + sql, "parallelism": 1}})
        orders.append({"send": [["t", "", json.dumps({"n": index, "ts": f"2024-01-01 00:00:0{index}"})]]})
    with Rehearsal() as rehearsal:
        reply = rehearsal.run([*orders, "end"])
    return [json.loads(it)["n"] for it in reply["outputs"]["o"]] if "outputs" in reply else "refused"


@known_issue("sql-fills")
def test_a_frame_that_has_started_empty_is_not_taken_for_a_whole_one() -> None:
    rule = "INSERT INTO o SELECT count(*) OVER (ORDER BY ts RANGE INTERVAL '1' HOUR PRECEDING) AS seen FROM t;"
    expect(written("INSERT INTO o SELECT n FROM t;", rule), "refused", [0, None], [0, 2], symptom=[0, 1])


@known_issue("a column that is used too soon")
def test_a_column_decides_nothing_while_rows_from_before_it_still_wait() -> None:
    job = """CREATE VIEW v AS SELECT *, count(*) OVER (ORDER BY ts ROWS 9 PRECEDING) AS old {} FROM t;
        INSERT INTO o SELECT v.n FROM v JOIN t u ON u.n = v.n + 3 AND u.ts BETWEEN v.ts AND v.ts + INTERVAL '1' HOUR
        WHERE {} > 0;""".format
    first, new = job("", "old"), ", count(*) OVER (ORDER BY ts ROWS 5 PRECEDING) AS new"
    expect(written(first, first, job(new, "old"), job(new, "new")), "refused", [0], symptom=[])
