"""On real processes, each record's calls have one idempotency key, and no other record's have it."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import duckdb
import pytest
from known_issues import launch, script, settled, stop
from support import PROGRAMS, wait_for

SERVICE = """
import asyncio, os
async def charge(payment: object, key: str) -> bool:
    with open("calls", "a") as calls:
        print(payment, key, file=calls)
    while not os.path.exists("answer"):
        await asyncio.sleep(0.01)
    return True
job = tarn.Job("charges")
def pay(payments, finish=lambda payment, _: payment, **more):
    payments.lookup(charge, ask=lambda payment: payment, finish=finish, timeout=600, **more).sink("out")
"""
# A step that is taken afresh gives the payment another place among the results.
BY_CHANCE = f"""{SERVICE}
def pad(payment: int, cx: tarn.Context):
    return [0] * (cx.now_us() % 997) + [payment]
payments = job.source("in", int).flat_map(pad).filter(lambda it: it > 0).key_by(lambda it: it)
"""
# Whichever of an order and its payment comes second releases the charge.
BY_MEETING = f"""{SERVICE}
class Met(tarn.State):
    count: int = 0
def meet(payment: int, met: Met):
    met.count += 1
    return payment if met.count == 2 else None
both = job.source("in", int).union(job.source("orders", int))
pay(both.key_by(lambda it: it).process(meet), id=int)
"""


def calls(folder: Path) -> list[str]:
    (folder / "calls").touch()
    return (folder / "calls").read_text().splitlines()


@pytest.mark.parametrize("cut_interval", ["200ms", "1h"])
def test_a_rollback_changes_no_key_of_a_call_whose_way_chance_chose(tmp_path: Path, cut_interval: str) -> None:
    flags = ["--cut-interval", cut_interval, "--checkpoint-interval", "1h"]
    with launch(tmp_path, BY_CHANCE + "pay(payments, id=int)", *flags) as job:
        workers = job.await_protection()["workers"]
        job.send("in", 1)
        wait_for(lambda: calls(tmp_path))
        for worker in workers:
            os.kill(worker["pid"], signal.SIGKILL)
        wait_for(lambda: calls(tmp_path)[1:])
        (tmp_path / "answer").touch()
        assert job.values("out", 1) == [1]
        assert len(set(calls(tmp_path))) == 1
        job.send("in", 2)
        stop(job)


def test_nor_does_it_change_the_key_of_a_call_that_the_second_of_two_streams_released(tmp_path: Path) -> None:
    with launch(tmp_path, BY_MEETING, "--checkpoint-interval", "1h") as job:
        workers = job.await_protection()["workers"]
        for payment, streams in enumerate([("in", "orders"), ("orders", "in")]):
            for stream in streams:
                job.send(stream, payment)
        wait_for(lambda: calls(tmp_path)[1:])
        for worker in workers:
            os.kill(worker["pid"], signal.SIGKILL)
        wait_for(lambda: calls(tmp_path)[3:])
        (tmp_path / "answer").touch()
        assert sorted(job.values("out", 2)) == [0, 1]
        assert len(set(calls(tmp_path))) == 2


def test_nor_does_mending_a_job_that_has_failed(tmp_path: Path) -> None:
    (tmp_path / "answer").touch()
    with launch(tmp_path, BY_CHANCE + "pay(payments, lambda payment, _: 1 / 0, id=int)") as job:
        job.await_protection()
        job.send("in", 1, 2, 3)
        wait_for(lambda: settled(job))
    with launch(tmp_path, BY_CHANCE + "pay(payments, id=int)") as job:
        job.await_protection()
        job.values("out", 3)
        assert len(set(calls(tmp_path))) == 3


RENEWALS = f"""{SERVICE}
class Nothing(tarn.State):
    pass
def card(number: int) -> int:
    return number
def renew(number: int, state: Nothing, cx: tarn.Context):
    cx.set_timer(3600)
    return number
pay(job.source("in", int).key_by(card).process(renew, on_timer=lambda _, cx: cx.key), read_only=True)
"""


def test_copies_of_a_savepoints_timer_have_keys_of_their_own(tmp_path: Path) -> None:
    (tmp_path / "answer").touch()
    with launch(tmp_path, RENEWALS) as job:
        job.await_protection()
        job.send("in", 1)
        job.values("out", 1)
        job.tarn("savepoint", str(tmp_path / "saved"))
    copies = f"""SELECT timers.* REPLACE (new_key AS key, new_due AS due_us)
        FROM '{tmp_path}/saved/**/timers/*.parquet' AS timers, (VALUES (2, 1), (3, 1), (3, 2)) AS _(new_key, new_due)"""
    duckdb.execute(f"COPY ({copies}) TO '{tmp_path}/timers.parquet'")
    (tmp_path / "calls").unlink()
    with launch(tmp_path, RENEWALS, "--dir", "mended", "--import", "renew/timers=timers.parquet") as job:
        job.await_protection()
        assert sorted(job.values("out", 3)) == [2, 3, 3]
        assert len({call.split()[1] for call in calls(tmp_path)}) == 3


def test_a_backfill_makes_no_call_that_may_write_unless_it_is_told_to(tmp_path: Path) -> None:
    def backfill(flags: str) -> "subprocess.CompletedProcess[str]":
        flags += f" --input in=in.jsonl --output out=out-{len(flags)} --parallelism 1"
        command = [f"{PROGRAMS}/tarn", "backfill", *flags.split(), "--", sys.executable, str(program)]
        return subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)

    code = (
        'job = tarn.Job("charges", dead_letters="failed")\npay(job.source("in", int).key_by(lambda it: it), name="pay")'
    )
    program = script(tmp_path, SERVICE + code)
    (tmp_path / "in.jsonl").write_text("1\n2\n")
    (tmp_path / "answer").touch()
    refused = backfill("--output failed=failed")
    assert refused.returncode and "--stub pay=JSON" in refused.stderr and "--allow-writes pay" in refused.stderr
    assert not backfill("--stub pay=true").returncode
    assert not calls(tmp_path)
    assert not backfill("--allow-writes pay").returncode
    assert sorted(call.split()[0] for call in calls(tmp_path)) == ["1", "2"]
