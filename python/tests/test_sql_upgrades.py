"""An upgrade that is accepted loses none of the rows that wait in a SQL job, and misreads none."""

import json
import re
from collections.abc import Iterator
from typing import Any

import pytest
from sql_oracle import upgrades
from sql_oracle.cases import Rehearsal

SEEDS_EACH = 8
TABLES = """CREATE TABLE t (id BIGINT, card BIGINT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '15' SECOND);
CREATE TABLE cards (card BIGINT, at TIMESTAMP, WATERMARK FOR at AS at); CREATE TABLE o (id BIGINT, n BIGINT);
"""
FRAME = "OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '{}' HOUR PRECEDING)"
LATER = "JOIN t u ON u.id = v.id + 3 AND u.at BETWEEN v.at AND v.at + INTERVAL '1' HOUR"


@pytest.fixture(scope="module")
def rehearsal() -> Iterator[Rehearsal]:
    with Rehearsal() as it:
        yield it


def message(stream: str, number: int, **fields: int) -> list[str]:
    return [stream, "", json.dumps({"id": number, "at": f"2024-01-01 00:0{number // 6}:{number % 6}0"} | fields)]


def change(rehearsal: Rehearsal, first: str, second: str, *after: list[str]) -> Any:
    """Each version is sent four rows, ten seconds apart. Gives the refusal, or all rows in order."""
    start, restart = ({"sql": it, "parallelism": 1} for it in [first, second])
    rows = [{"send": [message("t", it, card=it % 2)]} for it in range(8)]
    cards = {"send": [message("cards", 0, card=it, level=5) for it in range(2)]}
    reply = rehearsal.run([{"start": start}, cards, *rows[:4], {"restart": restart}, {"send": after}, *rows[4:], "end"])
    return reply.get("error") or sorted(tuple(json.loads(it).values()) for it in reply["outputs"]["o"])


def advised(rehearsal: Rehearsal, first: str, second: str) -> str:
    return "".join(re.findall(r"DISCARD STATE .*?;", change(rehearsal, first, second)))


@pytest.mark.parametrize("first", range(0, 4 * SEEDS_EACH, SEEDS_EACH))
def test_random_upgrades_agree_with_duckdb(first: int) -> None:
    complaints, counts = upgrades.check(range(first, first + SEEDS_EACH))
    assert not complaints, "\n\n".join(complaints)
    assert counts["refused"] + counts["excused"] < counts["upgrades"] * 3 / 4


def test_a_range_holds_no_row_when_a_steps_timers_end_inside_an_instant(rehearsal: Rehearsal) -> None:
    def job(*names: str) -> dict[str, Any]:
        columns = ", ".join(f"count(*) {FRAME.format(len(it))} AS {it}" for it in names)
        return {
            "sql": f"{TABLES} INSERT INTO o SELECT id, a + bb FROM (SELECT id, {columns} FROM t);",
            "parallelism": 1,
        }

    rows = [message("t", 0, id=it, card=it) for it in range(20)] + [message("t", 9, id=20, card=20)]
    orders = [{"start": job("a", "bb")}, {"limit_timers": 3}, {"send": rows}, {"restart": job("bb", "a")}, "end"]
    written = [json.loads(it) for it in rehearsal.run(orders)["outputs"]["o"]]
    assert sorted((it["id"], it["n"]) for it in written) == [(it, 2) for it in range(21)]


def test_a_large_column_is_computed_again_after_a_join(rehearsal: Rehearsal) -> None:
    def job(count: int) -> str:
        view = f"CREATE VIEW v AS SELECT *, id IN ({', '.join(map(str, range(count)))}) AS is_listed FROM t;"
        return f"{TABLES} {view} INSERT INTO o SELECT v.id, 0 FROM v {LATER} WHERE v.is_listed;"

    assert change(rehearsal, job(250), job(251)) == [(it, 0) for it in range(5)]


def test_a_column_that_waiting_rows_lack_decides_nothing_unless_another_stands_in(rehearsal: Rehearsal) -> None:
    def job(columns: str, condition: str) -> str:
        view = f"CREATE VIEW v AS SELECT *, {columns} FROM t;"
        return f"{TABLES} {view} INSERT INTO o SELECT v.id, 0 FROM v {LATER} WHERE {condition};"

    old = f"count(*) {FRAME.format(1)} AS old"
    first, both = job(old, "old > 0"), f"{old}, count(*) {FRAME.format(2)} AS new"
    for condition in ["new > 0", "old > 9 OR new > 0", "coalesce(new, 0) > 0", "old > 0 OR new IS NULL"]:
        refusal = change(rehearsal, first, job(both, condition))
        assert "wait in o.join-u lack v.new, which would be null in them and so decide a condition" in refusal
    for condition in ["coalesce(new, old) > 0", "old > 0 OR new > 0"]:
        assert change(rehearsal, first, job(both, condition)) == [(it, 0) for it in range(5)]


@pytest.mark.parametrize("second", ["ab", "ba", "cab", "b"])
def test_each_rule_keeps_its_own_state_wherever_it_stands(rehearsal: Rehearsal, second: str) -> None:
    rule = f"INSERT INTO o SELECT id, count(*) {FRAME.format(1)} AS n FROM t WHERE {{}};".format
    rules = {"a": rule("card = 0"), "b": rule("card = 1"), "c": rule("card = 2")}
    first, changed = (TABLES + "".join(rules[it] for it in names) for names in ["ab", second])
    changed += "" if "a" in second else advised(rehearsal, first, changed)
    assert change(rehearsal, first, changed) == [
        (it, it // 2 + 1) for it in range(8) if it % 2 or "a" in second or not it
    ]


def test_a_row_that_has_waited_meets_the_new_condition_too(rehearsal: Rehearsal) -> None:
    rule = f"INSERT INTO o SELECT id, count(*) {FRAME.format(1)} AS n FROM t WHERE card = {{}};"
    job = f"{TABLES} SET while_filling = 'partial'; {rule}".format
    assert change(rehearsal, job(0), job(1) + advised(rehearsal, job(0), job(1))) == [(0, 1), (5, 1), (7, 2)]


def test_a_joined_table_is_read_again_for_a_new_column_and_no_row_is_lost(rehearsal: Rehearsal) -> None:
    join = "FROM t JOIN cards FOR SYSTEM_TIME AS OF t.at c ON t.card = c.card;"
    first = f"{TABLES} INSERT INTO o SELECT id, NULL {join}"
    second = first.replace("cards (", "cards (level BIGINT, ").replace("NULL", "level")
    assert advised(rehearsal, first, second) == "DISCARD STATE 'cards' IN VERSION 1;"
    cards = [message("cards", 0, card=it, level=5) for it in range(2)]
    assert change(rehearsal, first, second + advised(rehearsal, first, second), *cards) == [(it, 5) for it in range(8)]


def test_a_second_join_of_one_table_needs_that_read_again(rehearsal: Rehearsal) -> None:
    join = "JOIN cards FOR SYSTEM_TIME AS OF t.at {0} ON t.card = {0}.card".format
    first = f"{TABLES} INSERT INTO o SELECT id, 0 FROM t {join('a')}"
    second = f"{first} {join('b')};"
    assert "o.join-b would start empty" in change(rehearsal, first, second)
    cards = [message("cards", 0, card=it) for it in range(2)]
    assert change(rehearsal, first, second + advised(rehearsal, first, second), *cards) == [(it, 0) for it in range(8)]


def test_a_rule_that_is_split_or_merged_across_waiting_rows_is_refused(rehearsal: Rehearsal) -> None:
    view = f"{TABLES} CREATE VIEW v AS SELECT *, count(*) {FRAME.format(1)} AS n FROM t;"
    rule = "INSERT INTO o SELECT id, {} FROM {};".format
    one, two = view + rule(0, "v WHERE card = 0 OR n > 1"), view + rule(0, "v WHERE card <> 0 AND n > 1")
    for versions in [(one, two + rule(0, "t WHERE card = 0")), (two + rule(0, "t WHERE card = 0"), one)]:
        assert "would miss the rows that wait in v.by-card, or get them twice" in change(rehearsal, *versions)
    # Its constant shows that this one is another rule.
    assert (6, 1) in change(rehearsal, one, two + rule(1, "t WHERE card = 0"))


ALIKE = {
    "frame": f"SELECT id, count(*) {FRAME.format(1)} * 100 + {{0}} FROM t",
    "named frame": f"SELECT {{0}}, count(*) {FRAME.format(1)} AS n FROM t",
    "threshold": f"SELECT id, n FROM (SELECT id, count(*) {FRAME.format(1)} AS n FROM t) WHERE n > {{0}}",
    "join": f"SELECT v.id, {{0}} FROM t v {LATER}",
    "window": "SELECT card, sum(id + {0}) FROM t GROUP BY card, date_trunc('hour', at)",
}


def thrice(rehearsal: Rehearsal, *versions: str) -> Any:
    """Like `change`, for three versions that get three rows each."""
    orders: list[Any] = []
    for index, sql in enumerate(versions):
        orders.append({"restart" if index else "start": {"sql": TABLES + sql, "parallelism": 1}})
        orders += [{"send": [message("t", it, card=it % 2)]} for it in range(3 * index, 3 * index + 3)]
    reply = rehearsal.run([*orders, "end"])
    return reply.get("error") or sorted(reply["outputs"]["o"])


@pytest.mark.parametrize("kind", ALIKE)
@pytest.mark.parametrize("joint", ["; INSERT INTO o ", " UNION ALL "])
def test_rules_whose_stages_are_alike_keep_their_own_state_in_any_order(
    rehearsal: Rehearsal, kind: str, joint: str
) -> None:
    old, new = ALIKE[kind].format(1), ALIKE[kind].format(2)
    first, after, before = (f"INSERT INTO o {joint.join(it)};" for it in [[old], [old, new], [new, old]])
    expected = thrice(rehearsal, first, after, after)
    assert isinstance(expected, list)
    assert thrice(rehearsal, first, after, before) == thrice(rehearsal, first, before, after) == expected


def test_rules_that_are_alike_are_refused_if_nothing_shows_which_is_which(rehearsal: Rehearsal) -> None:
    def job(*thresholds: int) -> str:
        return TABLES + "".join(f"INSERT INTO o {ALIKE['threshold'].format(it)};" for it in thresholds)

    assert "nothing shows which has had which state" in change(rehearsal, job(0, 1), job(3, 2))
    assert advised(rehearsal, job(0, 1), job(3, 2)) == "DISCARD STATE 'INSERT INTO o' IN VERSION 1;"
    assert (7, 4) in change(rehearsal, job(0, 1), job(3, 2) + advised(rehearsal, job(0, 1), job(3, 2)))
    assert (7, 4) in change(rehearsal, job(0, 1), job(3, 0))


def test_the_refusal_names_the_window_of_the_rule_that_has_gone(rehearsal: Rehearsal) -> None:
    one, other = (f"INSERT INTO o {ALIKE['window'].format(it)};" for it in [1, 2])
    first, second = TABLES + one + other, TABLES + other
    assert change(rehearsal, first, second + advised(rehearsal, first, second)) == [(0, 20), (1, 24)]
