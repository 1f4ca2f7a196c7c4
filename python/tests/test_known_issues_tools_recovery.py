"""Open bugs of `tarn recover`, shared imports and certificates; see docs/known-issues.md."""

import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
from known_issues import expect, known_issue, launch, script, settled, stop
from support import PROGRAMS, Launcher, server, wait_for
from test_imports import create_input
from test_sources_read_again import CHARGES, COUNTS, FLAWED, RARELY, lose_part, most_keys_of_a_call, save_and_stop


def attempt(job: Launcher, *words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["tarn", *words], env=job.variables, capture_output=True, text=True)


@known_issue("tools-609")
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
        why = settled(job)
        expect("asked" if "REPEATED" in why else why, "asked", symptom="")


@known_issue("tools-603")
def test_the_writes_of_a_source_that_has_lost_its_part_keep_their_keys(tmp_path: Path) -> None:
    with launch(tmp_path, CHARGES, RARELY) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        job.tarn("checkpoint")
    lose_part(tmp_path, 0)
    with launch(tmp_path, CHARGES, RARELY) as job:
        assert "cannot restore the state of task 0" in settled(job)
        assert "TWICE" in job.tarn("recover", "--yes")
        job.values("out", 2)
        expect(most_keys_of_a_call(tmp_path), 1, symptom=2)


@known_issue("tools-604")
def test_a_reorder_that_recover_has_emptied_goes_on_or_is_named(tmp_path: Path) -> None:
    code = """
job = tarn.Job("order")
numbers = job.source("in", int).key_by(lambda _: 0)
numbers.sink("arrived")
numbers.reorder(lambda it: it, first=1, name="turns").sink("out")"""
    with launch(tmp_path, code, RARELY) as job:
        job.await_protection()
        job.send("in", 1)
        job.values("out", 1)
        # A record that was still in flight could be repeated, and would give the reorder its first number.
        stop(job)
    lose_part(tmp_path, 1)
    with launch(tmp_path, code, RARELY) as job:
        assert "cannot restore the state of task 1" in settled(job)
        if "next number" in job.tarn("recover", "--yes"):
            return
        job.send("in", 2)
        wait_for(lambda: 2 in job.values("arrived", 2))
        # It is complete only once all earlier output has been committed.
        job.tarn("savepoint", str(tmp_path / "after"))
        expect(job.values("out", 1), [1, 2], symptom=[1])


@known_issue("tools-605")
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
        errors = (attempt(job, "recover", "--yes") for _ in range(4))
        outcome = any(it.returncode == 0 or "does not match its checksum" not in it.stderr for it in errors)
        expect(outcome and job.status()["state"] != "failed", True, symptom=False)


@known_issue("tools-608")
def test_a_launcher_on_etcd_resumes_a_job_that_has_crashed_after_an_upgrade(tmp_path: Path) -> None:
    with server("etcd", tmp_path / "etcd", 29730) as etcd:
        with launch(tmp_path, COUNTS, f"--etcd={etcd}") as job:
            job.await_protection()
            job.tarn("upgrade", f"--dir={tmp_path}/tarn-data", "--parallelism=2")
        with launch(tmp_path, COUNTS, f"--etcd={etcd}", parallelism=2) as job:
            refusal = settled(job)
            expect("replaced" if "has replaced this one" in refusal else refusal, "", symptom="replaced")


@known_issue("tools-611")
def test_a_share_that_was_written_to_another_store_is_refused(tmp_path: Path) -> None:
    pd.DataFrame({"key": ["a", "d"], "count": [7, 7]}).to_parquet(tmp_path / "all.parquet")
    with server("etcd", tmp_path / "etcd", 29750) as etcd, server("kafka", tmp_path / "kafka", 29760) as kafka:
        flags = [f"--import=count={tmp_path}/all.parquet", "--import-shares=2", f"--etcd={etcd}", f"--kafka={kafka}"]
        create_input(kafka)
        for share, store in enumerate(["shared", "elsewhere"]):
            words = ["import-share", f"--share={share}", "--parallelism=2", f"--tarn-command={PROGRAMS}/tarn"]
            words += [*flags, f"--checkpoints={tmp_path}/{store}"]
            if subprocess.run([sys.executable, script(tmp_path, COUNTS), *words], cwd=tmp_path).returncode:
                assert store == "elsewhere"
                return
        with launch(tmp_path, COUNTS, *flags, f"--checkpoints={tmp_path}/shared", parallelism=2) as job:
            why = settled(job)
            outcome = "refused" if "Nothing has been changed" in why else "failed" if "is missing" in why else why
            expect(outcome, "refused", symptom="failed")


@known_issue("tools-606")
def test_a_renewed_certificate_that_the_jobs_own_authority_refuses_is_not_taken(tmp_path: Path) -> None:
    for folder in "certs", "other":
        subprocess.run([PROGRAMS / "tarn", "certs", tmp_path / folder], check=True)
    (tmp_path / "link").symlink_to("certs")
    with launch(tmp_path, COUNTS, "--tls=link") as job:
        job.await_protection()
        log = tmp_path / "tarn-data/worker-1.log"
        # One link is moved, as Kubernetes does, so no process sees half of the change.
        shutil.copy(tmp_path / "certs/ca.crt", tmp_path / "other")
        (tmp_path / "next").symlink_to("other")
        (tmp_path / "next").replace(tmp_path / "link")
        words = wait_for(lambda: [it for it in ("keep to the old", "use the renewed") if it in log.read_text()])
        expect(words, ["keep to the old"], symptom=["use the renewed"])
