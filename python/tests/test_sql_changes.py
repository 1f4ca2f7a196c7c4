"""What a SQL job's state does when its file changes, with rows waiting for the watermark at that moment."""

import json
import re
from collections.abc import Iterator
from typing import Any

import pytest
from sql_oracle.cases import Rehearsal

TABLE = "CREATE TABLE t (card TEXT, shop TEXT, cents INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '15' SECOND);"
SPENT = "sum(cents) OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING) AS spent"
SEEN = "count(*) OVER (PARTITION BY shop ORDER BY at ROWS 9 PRECEDING) AS seen"
PARTIAL = "SET while_filling = 'partial';"
MINUTES = "FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(at), INTERVAL '1' MINUTE)) GROUP BY card, window_start"
HOPS = MINUTES.replace("TUMBLE", "HOP").replace("INTERVAL", "INTERVAL '20' SECOND, INTERVAL")


@pytest.fixture(scope="module")
def rehearsal() -> Iterator[Rehearsal]:
    with Rehearsal() as it:
        yield it


def job(*columns: str, rest: str = "FROM t", table: str = TABLE) -> str:
    declared = ", ".join(f"{it.split()[-1]} BIGINT" for it in columns)
    return f"{table} CREATE TABLE o ({declared}); INSERT INTO o SELECT {', '.join(columns)} {rest};"


def change(rehearsal: Rehearsal, *versions: str) -> Any:
    """Each version is sent four payments, ten seconds apart, and two of them still wait when the next takes over."""
    orders: list[Any] = []
    for index, sql in enumerate(versions):
        orders.append(
            {"restart": {"sql": sql, "parallelism": 1}}
            if index
            else {"start": {"sql": sql, "parallelism": 1, "seed": 0}}
        )
        for number in range(4 * index, 4 * index + 4):
            row = {"card": "a", "shop": "b", "cents": 1, "tip": 5, "at": f"2024-01-01 00:0{number // 6}:{number % 6}0"}
            orders.append({"send": [["t", "", json.dumps(row)]]})
    reply = rehearsal.run([*orders, "end"])
    return reply.get("error") or {
        name: [tuple(json.loads(it).values()) for it in rows] for name, rows in reply["outputs"].items()
    }


def test_new_columns_and_rules_keep_all_other_state(rehearsal: Rehearsal) -> None:
    peak = SPENT.replace("sum", "count").replace("spent", "n")
    wider = TABLE.replace("card TEXT", "tip INT, card TEXT").replace("cents INT", "cents BIGINT")
    rule = PARTIAL + "CREATE TABLE p (n BIGINT); INSERT INTO p SELECT tip FROM t;"
    written = change(rehearsal, job(SPENT), job("cents * 2 AS doubled", "tip", SEEN, peak, SPENT, table=wider + rule))
    later = [(2, None if number < 5 else 5, number - 2, number - 2, number) for number in range(3, 9)]
    assert written == {"o": [(1,), (2,), *later], "p": [(5,)] * 4}


def test_columns_may_move_and_be_spelt_otherwise(rehearsal: Rehearsal) -> None:
    frame = "RANGE BETWEEN INTERVAL '60' MINUTE PRECEDING AND CURRENT ROW"
    respelt = f"SUM(t.Cents) OVER (PARTITION BY card ORDER BY at {frame}) AS spent"
    written = change(rehearsal, job(SPENT, SEEN), job(SEEN, respelt, rest="FROM t QUALIFY spent > 0"))
    assert written == {"o": [(it, it) for it in range(1, 9)]}


@pytest.mark.parametrize("windows", [MINUTES, HOPS])
def test_a_new_aggregate_is_null_in_the_windows_that_were_open(rehearsal: Rehearsal, windows: str) -> None:
    first, second = job("sum(cents) AS spent", rest=windows), job("count(*) AS n", "sum(cents) AS spent", rest=windows)
    expected = (
        [(None, 6), (2, 2)] if windows == MINUTES else [(None, 2), (None, 4), (None, 6), (None, 6), (4, 4), (2, 2)]
    )
    assert [(None, *it)[-2:] for it in change(rehearsal, first, second)["o"]] == expected


def test_an_aggregate_that_comes_back_does_not_find_what_it_had(rehearsal: Rehearsal) -> None:
    hours = MINUTES.replace("MINUTE", "HOUR")
    both = job("count(*) AS n", "sum(cents) AS spent", rest=hours)
    assert change(rehearsal, both, job("count(*) AS n", rest=hours), both) == {"o": [(12, None)]}


@pytest.mark.parametrize(
    "changed",
    [
        job(SPENT.replace("'1'", "'2'")),
        job(SPENT.replace("sum(cents)", "count(cents)")),
        job(SPENT.replace("cents)", "cents) FILTER (WHERE shop = 'b')")),
        job(SPENT.replace("AS spent", "AS total")),
        job(SPENT, rest="FROM t WHERE cents > 0"),
    ],
)
def test_a_changed_column_is_refused_until_it_is_discarded_and_no_row_is_lost(
    rehearsal: Rehearsal, changed: str
) -> None:
    [discard] = re.findall(r"DISCARD STATE .*?;", change(rehearsal, job(SPENT), changed))
    assert discard == "DISCARD STATE 'o.spent' IN VERSION 1;"
    written = change(rehearsal, job(SPENT), *[PARTIAL + changed + discard] * 2)
    assert written == {"o": [(it,) for it in [1, 2, *range(1, 11)]]}
    assert change(rehearsal, job(SPENT), changed + discard) == {"o": [(1,), (2,), *[(None,)] * 6]}


@pytest.mark.parametrize(
    ("first", "second", "words"),
    [
        (job(SPENT), job(SPENT.replace("BY card", "BY shop")), "o.by-card has state, but is gone"),
        (
            job(SPENT),
            job(SPENT, table=TABLE.replace("shop TEXT", "shop INT")),
            "column t.shop was TEXT and is now BIGINT",
        ),
        (job(SPENT), job(SPENT, table=TABLE.replace(");", ") WITH (stream = 'u');")), "the definition of t,"),
        (
            job("sum(cents) AS v", rest=MINUTES),
            job("max(cents) AS v", rest=MINUTES),
            "the definition of v in o.windows",
        ),
        (job("sum(cents) AS v", rest=MINUTES), job("sum(cents) AS v", rest=HOPS), "the definition of o.windows"),
        (
            job("sum(cents) AS v", rest=MINUTES),
            job("sum(cents) AS v", rest=MINUTES.replace("card", "shop")),
            "what waits there",
        ),
        (
            job(SPENT, "seen", rest="FROM v", table=f"{TABLE} CREATE VIEW v AS SELECT *, {SEEN} FROM t;"),
            job(
                SPENT,
                table=f"{TABLE} CREATE TABLE p (n INT); CREATE VIEW v AS SELECT {SEEN} FROM t; INSERT INTO p SELECT * FROM v;",
            ),
            "would miss the rows that wait in v.by-shop",
        ),
    ],
)
def test_a_change_that_would_misread_state_is_refused(
    rehearsal: Rehearsal, first: str, second: str, words: str
) -> None:
    assert words in change(rehearsal, first, second)


def reading(*sources: str) -> str:
    """A view with `OVER`, and an `INSERT` into one table from each of `sources`."""
    view = f"CREATE VIEW v AS SELECT *, {SPENT} FROM t; CREATE TABLE p (n BIGINT); INSERT INTO p SELECT spent FROM v;"
    inserts = "".join(f"INSERT INTO o SELECT epoch(at) % 3600 FROM {it};" for it in sources)
    return f"{TABLE} {view} CREATE TABLE o (s INT); {inserts}"


@pytest.mark.parametrize(
    ("first", "second", "seconds"),
    [
        (["t"], ["v"], [0, 10, 20, 20, 30, 30, 40, 50, 60, 70]),
        (["v"], ["t"], [0, 10, 40, 50, 60, 70]),
        (["t", "t WHERE cents < 0"], ["v", "t WHERE cents < 0"], [0, 10, 20, 20, 30, 30, 40, 50, 60, 70]),
        (["v"], ["(SELECT at FROM t UNION ALL SELECT at FROM t WHERE cents < 0)"], [0, 10, 40, 50, 60, 70]),
    ],
)
def test_an_insert_that_moves_past_waiting_rows_is_refused_until_that_is_accepted(
    rehearsal: Rehearsal, first: list[str], second: list[str], seconds: list[int]
) -> None:
    refusal = change(rehearsal, reading(*first), reading(*second))
    assert "INSERT INTO o would miss the rows that wait in v.by-card, or get them twice" in refusal
    [discard] = re.findall(r"DISCARD STATE .*?;", refusal)
    written = change(rehearsal, reading(*first), reading(*second) + discard)
    assert (sorted(it for (it,) in written["o"]), written["p"]) == (seconds, [(it,) for it in range(1, 9)])


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (["t"], ["t", "v WHERE cents < 0"]),
        (["v", "t WHERE cents < 0"], ["v"]),
        (["t"], [f"(SELECT *, {SEEN} FROM t)"]),
    ],
)
def test_a_rule_that_comes_or_goes_or_gets_a_new_sort_is_no_move(
    rehearsal: Rehearsal, first: list[str], second: list[str]
) -> None:
    assert change(rehearsal, reading(*first), reading(*second))["o"] == [(it,) for it in range(0, 80, 10)]


def test_a_condition_after_a_join_may_change(rehearsal: Rehearsal) -> None:
    join = "FROM t JOIN t u ON t.card = u.card AND u.at = t.at + INTERVAL '10' SECOND WHERE t.cents >"
    assert change(rehearsal, job("1 AS n", rest=f"{join} 1"), job("1 AS n", rest=f"{join} 0")) == {"o": [(1,)] * 4}


def test_a_refusal_says_that_a_stream_would_be_read_again_or_be_missed(rehearsal: Rehearsal) -> None:
    second = TABLE.replace("TABLE t", "TABLE u").replace(");", ") WITH (stream = 't');")
    assert "its rows are written again" in change(rehearsal, job("cents"), job("cents", rest="FROM u", table=second))
    both = f"{TABLE} {second} CREATE TABLE p (n INT); INSERT INTO p SELECT cents FROM u;"
    joined = job("1 AS n", rest="FROM t JOIN u FOR SYSTEM_TIME AS OF t.at ON t.card = u.card", table=both)
    assert "Declare a second table" in change(rehearsal, job("1 AS n", table=both), joined)


CUSTOMERS = """CREATE TABLE c (card TEXT PRIMARY KEY, level INT, at TIMESTAMP METADATA FROM 'source.timestamp',
    WATERMARK FOR at AS at) WITH (format = 'debezium-json');"""


def test_a_table_from_debezium_is_read_again_for_a_new_column(rehearsal: Rehearsal) -> None:
    join = "FROM t LEFT JOIN c FOR SYSTEM_TIME AS OF t.at ON t.card = c.card"
    first = job("cents", rest=join, table=TABLE + CUSTOMERS)
    second = first.replace("level INT", "level INT, tier INT")
    [discard] = re.findall(r"DISCARD STATE .*?;", change(rehearsal, first, second))
    assert discard == "DISCARD STATE 'c' IN VERSION 1;"
    assert change(rehearsal, first, second + discard, second + discard) == {"o": [(1,)] * 12}
