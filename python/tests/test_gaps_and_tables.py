"""`reorder` after a dead letter, and a changelog whose key is in two partitions."""

import json
from collections.abc import Mapping
from functools import partial
from typing import Any

import pytest
import tarn
from known_issues import expect, known_issue
from support import Start


class Payment(tarn.Record):
    card: str
    cents: int
    n: int = 0


class Card(tarn.State):
    n: int = 0


def number(payment: Payment, card: Card) -> Payment:
    card.n += 1
    return Payment(payment.card, payment.cents, card.n)


def share(payment: Payment) -> Payment:
    return Payment(payment.card, 100 // payment.cents, payment.n)


def shares(way: str) -> tarn.Job:
    job = tarn.Job("shares", dead_letters="dead")
    payments = job.source("in", Payment)
    if way != "input":
        payments = payments.key_by("card").process(number)
    if way == "tuples":
        # The functions at the end would read another key and another number from the dead letter.
        triples = payments.map(lambda it: (it.n, it.cents, it.card), name="pack").key_by(lambda it: it[1])
        pairs = triples.map(lambda it: (it[2], it[0], 100 // it[1]), name="share").key_by(lambda it: it[0])
        pairs.reorder(lambda it: it[1], first=1, name="reorder").map(lambda it: it[:2]).sink("out")
    else:
        ordered = payments.key_by("cents").map(share).key_by("card").reorder("n", first=1, name="reorder")
        ordered.map(lambda it: (it.card, it.n)).sink("out")
    return job


@pytest.mark.parametrize("way", ["records", "tuples"])
def test_a_dead_letter_holds_no_key_back(tarn_run: Start, way: str) -> None:
    run = tarn_run(partial(shares, way))
    run.send("in", *(Payment("a", cents) for cents in [1, 0, 2, 0, 0, 3, 4]))
    run.advance(10)
    assert run.take("out") == [["a", 1], ["a", 3], ["a", 6], ["a", 7]]
    run.restart_as(partial(shares, way), parallelism=3)


def test_a_gap_in_another_keys_input_is_waited_for_longer(tarn_run: Start) -> None:
    run = tarn_run(partial(shares, "input"))
    run.send("in", Payment("a", 1, 2), Payment("b", 1, 2), Payment("a", 0, 1))
    run.send("in", Payment("c", 1, 2), Payment("c", 0, 1), Payment("d", 1, 2))
    run.restart_as(partial(shares, "input"), parallelism=3)
    for second in range(1, 35):
        run.advance(1)
        assert sorted(run.take("out")) == ([["a", 2], ["c", 2]] if second == 5 else [])
    run.send("in", Payment("b", 1, 1), Payment("b", 1, 3))
    assert run.take("out") == [["b", 1], ["b", 2], ["b", 3]]
    run.advance(1)
    assert run.take("out") == [["d", 2]]


def test_a_gap_is_waited_for_while_nothing_has_been_taken_out(tarn_run: Start) -> None:
    run = tarn_run(partial(shares, "input"))
    run.send("in", Payment("a", 1, 2))
    for _ in range(8):
        run.advance(100)
    assert run.take("out") == []


def sorted_beside(is_reordered: bool = False) -> tarn.Job:
    job = tarn.Job("shares", dead_letters="dead")
    payments = job.source("in", Payment, time=lambda it: 1_700_000_000_000_000 + it.n, lag=20).key_by("card")
    by_time = payments.sort_by_time(name="sort")[0]
    (by_time.reorder("n", first=1, name="after-sort") if is_reordered else by_time).sink("sorted")
    ordered = payments.map(share).key_by("card").reorder("n", first=1, name="reorder")
    ordered.map(lambda it: it.n).sink("out")
    return job


def test_a_sort_on_another_branch_keeps_no_key_waiting_for_a_dead_letter(tarn_run: Start) -> None:
    run = tarn_run(sorted_beside, faults=False)
    run.send("in", Payment("a", 0, 1), Payment("a", 1, 2))
    for _ in range(8):
        run.advance(10)
    assert run.take("out") == [2]


@known_issue("fixes-708")
def test_nor_does_one_whose_own_records_go_to_a_reorder(tarn_run: Start) -> None:
    run = tarn_run(partial(sorted_beside, True), faults=False)
    run.send("in", Payment("a", 0, 1), Payment("a", 1, 2))
    for _ in range(8):
        run.advance(10)
    expect(run.take("out"), [2], symptom=[])


def tidy(payment: dict[str, Any]) -> dict[str, Any]:
    return {"card": payment["card"].upper(), "n": payment["n"] - 100, "share": 100 // payment["cents"]}


def tidied() -> tarn.Job:
    job = tarn.Job("tidied", dead_letters="dead")
    payments = job.source("in", dict[str, Any]).map(tidy).key_by(lambda it: it["card"])
    payments.reorder(lambda it: it["n"], first=1, name="reorder").map(lambda it: (it["card"], it["n"])).sink("out")
    return job


def test_nor_does_a_dead_letter_whose_key_and_number_would_have_changed_hold_a_key_back(tarn_run: Start) -> None:
    run = tarn_run(tidied)
    run.send("in", *({"card": "a", "n": n, "cents": cents} for n, cents in [(101, 0), (103, 1), (102, 1)]))
    for _ in range(35):
        run.advance(1)
    assert run.take("out") == [["A", 2], ["A", 3]]


def look_up(card: str, _: Card, states: Mapping[str, str]) -> str:
    return states.get(card, "none")


def states() -> tarn.Job:
    job = tarn.Job("states")
    changes = job.source("states", tuple[str, str | None])
    cards = job.source("in", str).key_by(lambda it: it)
    cards.join_table(changes, lambda _, state: state or "none", name="join").sink("joined")
    cards.process_with_broadcast(changes.broadcast("all"), look_up).sink("shown")
    return job


@pytest.mark.parametrize("newest", ["blocked", None])
def test_the_newest_entry_wins_when_a_key_is_in_two_partitions(tarn_run: Start, newest: str | None) -> None:
    run = tarn_run(states)
    # These two message keys have different partitions.
    run.send_message("states", json.dumps(["a", newest]).encode(), key="0", timestamp_ms=20)
    run.step()
    run.send_message("states", b'["a", "open"]', key="1", timestamp_ms=10)
    run.step()
    run.send("in", "a")
    assert run.take("joined") == run.take("shown") == [newest or "none"]
