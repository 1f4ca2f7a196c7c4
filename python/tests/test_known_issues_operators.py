"""Open bugs in event time, timers and operators; see docs/known-issues.md."""

import dataclasses

import tarn
from known_issues import expect, known_issue, no_failure, running
from support import wait_for


def one_key(_: object) -> str:
    return "all"


@known_issue("rust-3")
def test_an_object_that_a_state_holds_twice_stays_one() -> None:
    def fill(amount: int, book: dict[str, list[int]]) -> int:
        if not book:
            book["queue"] = book["index"] = []
        book["index"].append(amount)
        return sum(book["queue"])

    job = tarn.Job("book", dead_letters="failed")
    job.source("in", int).key_by(one_key).process(fill).sink("out")
    with running(job) as run:
        run.send("in", 10, 10)
        expect((run.take("out"), len(run.take("failed"))), ([10, 20], 0), ([], 2), symptom=([10, 10], 0))


@dataclasses.dataclass
class Declined(Exception):
    card: int


@known_issue("rust-20")
def test_a_record_that_is_an_exception_does_not_fail_the_job() -> None:
    job = tarn.Job("cards", dead_letters="failed")
    job.source("in", int).map(lambda it: Declined(it), name="decline").map(lambda it: it.card, name="card").sink("out")
    with no_failure(symptom="is not safe"), running(job) as run:
        run.send("in", 7)
        assert run.take("out") == [7] or run.take("failed")


@known_issue("rust-11")
def test_an_answer_that_cannot_be_stored_is_no_timeout() -> None:
    async def flags_of(_: int) -> set[str]:
        return {"stolen"}

    job = tarn.Job("cards", dead_letters="failed")
    cards = job.source("in", int).key_by(one_key)
    cards.lookup(flags_of, ask=lambda it: it, finish=lambda _, it: it is tarn.TIMED_OUT, timeout=1).sink("out")
    with running(job) as run:
        run.send("in", 7)
        outcome = wait_for(lambda: "set aside" if run.take("failed") else run.take("out") == [True] and "timed out")
        expect(outcome, "set aside", symptom="timed out")
