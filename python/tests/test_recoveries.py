"""`tarn recover` gets past damage, and no start after a failure takes a job back, or anywhere else, unasked."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from known_issues import launch, script, settled, stop
from support import PROGRAMS, Launcher, server, wait_for
from test_imports import create_input
from test_sources_read_again import CHARGES, COUNTS, FLAWED, RARELY, lose_part, most_keys_of_a_call, save_and_stop

RULES = """
class Card(tarn.State):
    count: int = 0

def judge(card: str, _: Card, rules) -> tuple[str, int]:
    return card, len(rules)

job = tarn.Job("rules")
rules = job.source("rules", tarn.Changelog(tarn.Text(), int)).broadcast("rules")
job.source("in", tarn.Text()).key_by(lambda it: it).process_with_broadcast(rules, judge).sink("out")
"""


def rules_seen(job: Launcher, tag: str) -> set[int]:
    """How many rules some new cards are judged by."""
    cards = [f"{tag}-{it}" for it in range(20)]
    job.send("in", *cards)
    verdicts = wait_for(lambda: it if (it := dict(job.values("out", 1))).keys() >= set(cards) else None)
    return {verdicts[card] for card in cards}


def test_an_emptied_task_takes_broadcast_state_from_one_that_is_restored_from_a_disk(tmp_path: Path) -> None:
    with launch(tmp_path, RULES, RARELY, "--tolerate=0", parallelism=2) as job:
        job.await_protection()
        rules = [json.dumps({"key": f"rule-{it}-{it * 7919**5}", "value": it}) for it in range(3000)]
        job.tarn("send", "rules", input="\n".join(rules))
        rounds = iter(range(10**6))
        wait_for(lambda: rules_seen(job, str(next(rounds))) == {3000})
        job.tarn("checkpoint")
        workers = job.status()["workers"]
        holder = next(it for it in workers if any((task["vertex"], task["index"]) == (2, 0) for task in it["tasks"]))
    shutil.rmtree(next(tmp_path.glob("tarn-data/checkpoints/*/*/files")))
    shutil.rmtree(next(it for it in (tmp_path / "tarn-data").rglob(holder["name"]) if it.is_dir()))
    with launch(tmp_path, RULES, RARELY, "--tolerate=0", parallelism=2) as job:
        assert "cannot restore" in settled(job)
        assert "broadcast state is EMPTY" in job.tarn("recover", "--yes")
        assert rules_seen(job, "new") == {3000}


def test_after_a_failed_import_an_older_savepoint_needs_consent(tmp_path: Path) -> None:
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.tarn("savepoint", str(tmp_path / "january"))
        job.send("in", "a")
        job.values("out", 1)
        save_and_stop(job, "june")
    with launch(tmp_path, FLAWED, "--from=june", "--yes") as job:
        assert "cuont" in settled(job)
    with launch(tmp_path, COUNTS, "--from=january") as job:
        assert "REPEATED" in settled(job)


@pytest.mark.parametrize("flags", ["--import=count=counts.parquet", "--from=june --start-at=earliest"])
def test_after_a_failed_import_reading_input_again_needs_consent(tmp_path: Path, flags: str) -> None:
    pd.DataFrame({"key": ["a"], "count": [100]}).to_parquet(tmp_path / "counts.parquet")
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        save_and_stop(job, "june")
    with launch(tmp_path, FLAWED, "--from=june", "--yes") as job:
        assert "cuont" in settled(job)
    with launch(tmp_path, COUNTS, *flags.split()) as job:
        assert "REPEATED" in settled(job)


def test_going_back_does_not_start_a_source_where_a_failed_import_would_have(tmp_path: Path) -> None:
    refunds = '\njob.source("refunds", tarn.Text()).sink("paid", tarn.Text())'
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        job.tarn("savepoint", str(tmp_path / "sunday"))
        save_and_stop(job, "monday")
    with launch(tmp_path, FLAWED + refunds, "--from=monday", "--start-at=refunds=earliest", "--yes") as job:
        assert "cuont" in settled(job)
        job.send("refunds", "skipped")
    with launch(tmp_path, COUNTS + refunds, "--from=monday", "--start-at=refunds=latest", "--yes") as job:
        assert settled(job) == ""
        stop(job)
    with launch(tmp_path, COUNTS + refunds, "--from=sunday", "--yes") as job:
        assert settled(job) == ""
        # The stream has one partition, so they are paid in order.
        job.send("refunds", "last")
        paid = wait_for(lambda: it if "last" in (it := job.values("paid", 1)) else None)
        assert paid == ["last"]


def test_the_writes_of_a_source_that_has_lost_its_part_keep_their_keys(tmp_path: Path) -> None:
    with launch(tmp_path, CHARGES, RARELY) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        job.tarn("checkpoint")
    lose_part(tmp_path, 0)
    with launch(tmp_path, CHARGES, RARELY) as job:
        assert "cannot restore the state of task 0" in settled(job)
        assert "TWICE" not in job.tarn("recover", "--yes")
        job.values("out", 2)
        assert most_keys_of_a_call(tmp_path) == 1


def test_recover_gets_past_two_large_parts_with_wrong_bytes(tmp_path: Path) -> None:
    code = """
import asyncio

async def slow(_: int) -> int:
    return await asyncio.sleep(3600, 0)

job = tarn.Job("risk")
texts = job.source("in", tarn.Text()).key_by(lambda it: it[:2])
texts.lookup(slow, ask=len, finish=lambda *_: 0, read_only=True, timeout=300).sink("out")"""

    def metas() -> list[Path]:
        return list(tmp_path.glob("tarn-data/checkpoints/*/*/files/*/*_[23]_META"))

    with launch(tmp_path, code, RARELY, parallelism=2) as job:
        job.await_protection()
        job.send("in", *[f"{it:02}" * 4000 for it in range(60)])
        wait_for(lambda: job.tarn("checkpoint") and len({it.name.split("_")[1] for it in metas()}) == 2)
    for meta in metas():
        meta.write_bytes(meta.read_bytes()[::-1])
    with launch(tmp_path, code, RARELY, parallelism=2) as job:
        assert "does not match its checksum" in settled(job)
        losses = job.tarn("recover", "--yes")
        assert "task 2 " in losses and "task 3 " in losses and settled(job) == ""


def test_a_launcher_on_etcd_resumes_a_job_that_has_crashed_after_an_upgrade(tmp_path: Path) -> None:
    with server("etcd", tmp_path / "etcd", 29730) as etcd:
        with launch(tmp_path, COUNTS, f"--etcd={etcd}") as job:
            job.await_protection()
            job.tarn("upgrade", f"--dir={tmp_path}/tarn-data", "--parallelism=2")
        with launch(tmp_path, COUNTS, f"--etcd={etcd}", parallelism=2) as job:
            assert settled(job) == ""


def test_a_share_that_was_written_to_another_store_is_refused(tmp_path: Path) -> None:
    pd.DataFrame({"key": ["a", "d"], "count": [7, 7]}).to_parquet(tmp_path / "all.parquet")
    with server("etcd", tmp_path / "etcd", 29750) as etcd, server("kafka", tmp_path / "kafka", 29760) as kafka:
        flags = [f"--import=count={tmp_path}/all.parquet", "--import-shares=2", f"--etcd={etcd}", f"--kafka={kafka}"]
        create_input(kafka)
        for share, store in enumerate(["shared", "elsewhere"]):
            words = ["import-share", f"--share={share}", "--parallelism=2", f"--tarn-command={PROGRAMS}/tarn"]
            words += [*flags, f"--checkpoints={tmp_path}/{store}"]
            subprocess.run([sys.executable, script(tmp_path, COUNTS), *words], cwd=tmp_path, check=True)
        with launch(tmp_path, COUNTS, *flags, f"--checkpoints={tmp_path}/shared", parallelism=2) as job:
            why = settled(job)
            assert "Nothing has been changed" in why and "import these shares again: 1" in why
