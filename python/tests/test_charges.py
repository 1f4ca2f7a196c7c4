"""On real processes and stores, the output shows just the charges that were made."""

import os
import random
import signal
from pathlib import Path
from typing import Any

import pytest
import tarn
from known_issues import launch, running, settled, stop
from support import Launcher, wait_for
from tarn.testing import JobFailed

# The clock sets each amount, and with it a payment's place among a stage's results.
CHARGES = """
import asyncio, os
async def charge(payment: tuple[int, int], key: str) -> int:
    with open("calls", "a") as calls:
        print(*payment, key, file=calls)
    while not os.path.exists(f"answer-{payment[0]}"):
        await asyncio.sleep(0.01)
    return 1
async def charge_by_number(payment: tuple[int, int]) -> int:
    return await charge(payment, str(payment[0]))
def price(number: int, cx: tarn.Context):
    return number, cx.now_us() % 1_000_000
def pad(payment: tuple[int, int], _: None):
    yield from [(0, 0)] * (payment[1] % 97) + [payment]
def finish(payment, _):
    return payment if not os.path.exists("broken") else 1 / 0
def pay(payments, service=charge, **more):
    payments.lookup(service, ask=lambda it: it, finish=finish, name="charge", timeout=600, **more).sink("out")
job = tarn.Job("charges")
priced = job.source("in", int).map(price).key_by(lambda it: it[0] % 3)
"""
PADDED = CHARGES + "padded = priced.process(pad).filter(lambda it: it[0] > 0)\n"
NAMED = PADDED + "pay(padded, id=lambda it: it[0])"
WAYS = {"derived": CHARGES + "pay(priced)", "named": NAMED, "keyless": PADDED + "pay(padded, charge_by_number)"}
RARE_CUTS = ["--cut-interval", "1h", "--checkpoint-interval", "1h"]


def calls(folder: Path) -> set[tuple[int, int, str]]:
    (folder / "calls").touch()
    lines = map(str.split, (folder / "calls").read_text().splitlines())
    return {(int(number), int(amount), key) for number, amount, key in lines}


def begin_charge(job: Launcher, folder: Path, number: int) -> None:
    job.send("in", number)
    wait_for(lambda: any(call[0] == number for call in calls(folder)))


def await_newcomer(job: Launcher, workers: list[Any]) -> None:
    wait_for(lambda: {it["pid"] for it in job.status().get("workers", [])} - {it["pid"] for it in workers})


def await_failure(job: Launcher, words: str) -> None:
    """A mended job shows the last failure until it has begun."""
    wait_for(lambda: words in settled(job))


def check(job: Launcher, folder: Path, count: int) -> None:
    """Every call about a payment had the one amount that the output shows, and one key of its own."""
    job.await_protection()
    for number in range(1, count + 1):
        (folder / f"answer-{number}").touch()
    assert sorted(job.values("out", count)) == sorted([number, amount] for number, amount, _ in calls(folder))
    assert len({key for *_, key in calls(folder)}) == count


@pytest.mark.parametrize("finality", ["global", "local"])
@pytest.mark.parametrize("way", WAYS)
def test_no_failure_changes_a_charge_that_has_been_made(tmp_path: Path, way: str, finality: str) -> None:
    chance, flags = random.Random(f"{way} {finality}"), [*RARE_CUTS, "--finality", finality]
    faults = chance.sample(["takeover", "rollback"], 2)
    with launch(tmp_path, WAYS[way], *flags, parallelism=2) as job:
        for number, fault in enumerate(faults, start=1):
            workers = job.await_protection()["workers"]
            begin_charge(job, tmp_path, number)
            # It has the same key, and so waits for its turn through the failures.
            job.send("in", number + 3)
            for worker in workers if fault == "rollback" else [chance.choice(workers)]:
                os.kill(worker["pid"], signal.SIGKILL)
            await_newcomer(job, workers)
        job.await_protection()
        begin_charge(job, tmp_path, 3)
        # No output has been committed, so only the calls keep the mended job from choosing afresh.
        (tmp_path / "broken").touch()
        (tmp_path / "answer-1").touch()
        await_failure(job, "ZeroDivisionError")
    (tmp_path / "broken").unlink()
    with launch(tmp_path, WAYS[way] + "\nMENDED = True", *flags, parallelism=2) as job:
        check(job, tmp_path, 5)
        stop(job)


def test_a_mend_that_would_charge_another_amount_or_name_is_refused(tmp_path: Path) -> None:
    with launch(tmp_path, NAMED, *RARE_CUTS) as job:
        job.await_protection()
        begin_charge(job, tmp_path, 1)
        job.send("in", 1)
        await_failure(job, "a second record with one key has the id 1 within a day")
    for old, new in ("id=lambda it: it[0]", "id=lambda it: it"), ("ask=lambda it: it", "ask=lambda it: (it[0], 5)"):
        with launch(tmp_path, NAMED.replace(old, new), *RARE_CUTS) as job:
            await_failure(job, "replay")
    [(_, amount, _)] = calls(tmp_path)
    once = f"{PADDED}pay(padded.filter(lambda it: it[1] == {amount}), id=lambda it: it[0])"
    with launch(tmp_path, once, *RARE_CUTS) as job:
        check(job, tmp_path, 1)


def test_a_savepoint_keeps_the_names_and_each_waiting_calls_key(tmp_path: Path) -> None:
    with launch(tmp_path, WAYS["derived"]) as job:
        job.await_protection()
        begin_charge(job, tmp_path, 1)
        job.tarn("savepoint", str(tmp_path / "unnamed"))
    with launch(tmp_path, NAMED, "--dir", "second", "--from", "unnamed") as job:
        job.await_protection()
        begin_charge(job, tmp_path, 2)
        job.tarn("savepoint", str(tmp_path / "named"))
    with launch(tmp_path, NAMED, "--dir", "third", "--from", "named", parallelism=3) as job:
        check(job, tmp_path, 2)
        job.send("in", 2)
        await_failure(job, "has the id 2 within a day")


def test_a_job_that_has_stopped_at_a_post_without_a_name_goes_on_with_one(tmp_path: Path) -> None:
    code = PADDED + "api, ask = tarn.Http('http://127.0.0.1:1', int), lambda it: tarn.Request.post(json=it)\n"
    code += "padded.lookup(api, ask=ask, finish=lambda it, _: it[0], name='post', attempts_max=1{}).sink('out')"
    with launch(tmp_path, code.replace("attempts_max=1{}", "attempts_max=1")) as job:
        job.await_protection()
        job.tarn("checkpoint")
        job.send("in", 1)
        await_failure(job, "Add id=")
    with launch(tmp_path, code.replace("attempts_max=1{}", "attempts_max=1, id=lambda it: it[0]")) as job:
        job.await_protection()
        assert job.values("out", 1) == [1]


class Order(tarn.Record):
    number: object


async def charge(order: Order, key: str) -> str:
    return key


def charges(*, id: str | None = None, read_only: bool = False) -> tarn.Job:
    job = tarn.Job("charges")
    orders = job.source("in", Order).flat_map(lambda it: [it]).key_by(lambda _: "card")
    orders.lookup(charge, ask=lambda it: it, finish=lambda _, key: key, id=id, read_only=read_only).sink("out")
    return job


def test_a_function_that_takes_the_key_needs_a_name_after_a_choice_unless_it_only_reads() -> None:
    with pytest.raises(tarn.PlanError, match=r'"charge".*Add id=.*read_only=True'):
        running(charges())
    with running(charges(read_only=True)) as run:
        run.send("in", {"number": 1}, {"number": 1})
        run.step_until("out", 2)


def test_names_are_compared_as_keys_are() -> None:
    with running(charges(id="number")) as run:
        run.send("in", *({"number": it} for it in [1, "1", 1.0, None]))
        run.step_until("out", 4)
        assert len(set(run.take("out"))) == 4
        run.send("in", {"number": "1"})
        with pytest.raises(JobFailed, match="a second record"):
            run.step_until("out", 5)


class Purchase(tarn.Record):
    id: str
    order: int


def till(name: str) -> tarn.Job:
    job = tarn.Job("till")
    purchases = job.serve("pay", Purchase, remember=60).key_by(lambda _: "card")
    paid = purchases.lookup(charge, ask=lambda it: Order(it.order), finish=lambda it, key: (it.id, key), id=name)
    paid.sink("charged")
    paid.map(lambda it: {"id": it[0]}).reply("pay")
    return job


@pytest.mark.parametrize(("name", "pause_s", "second"), [("order", 0, Purchase("b", 1)), ("id", 120, Purchase("a", 2))])
def test_no_caller_stops_a_job_by_repeating_a_name(name: str, pause_s: int, second: Purchase) -> None:
    with running(till(name)) as run:
        run.request("pay", Purchase("a", 1))
        run.advance(pause_s)
        run.send("pay-requests", second, Purchase("c", 3))
        run.step_until("charged", 2)
        assert [id for id, _ in run.take("charged")] == ["a", "c"]
        [letter] = run.take("till-failed")
        assert "a second record" in str(letter)
