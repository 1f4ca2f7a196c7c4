"""On real processes: which runs of a job may make a write, and under which idempotency key."""

import subprocess
import sys
from pathlib import Path

from known_issues import launch, script, settled, stop
from support import PROGRAMS, wait_for
from test_call_ids import SERVICE, calls

NAMED = f'{SERVICE}pay(job.source("in", int).key_by(lambda it: it), id=int, name="pay")'
SHADOW = "--dir=shadow", "--job-name=trial", "--from=saved"


def save_while_a_write_waits(folder: Path, code: str = NAMED) -> None:
    with launch(folder, code) as job:
        job.await_protection()
        job.send("in", 1)
        wait_for(lambda: calls(folder))
        job.tarn("savepoint", str(folder / "saved"))
    (folder / "answer").touch()


def test_a_named_write_has_one_key_in_a_fresh_start_and_in_every_backfill(tmp_path: Path) -> None:
    (tmp_path / "answer").touch()
    for place in "first", "second":
        with launch(tmp_path, NAMED, "--dir", place) as job:
            job.await_protection()
            job.send("in", 1)
            job.values("out", 1)
    (tmp_path / "in.jsonl").write_text("1\n")
    flags = ["--allow-writes=pay", "--input=in=in.jsonl", "--output=out=out", "--parallelism=1"]
    command = [f"{PROGRAMS}/tarn", "backfill", *flags, "--", sys.executable, str(script(tmp_path, NAMED))]
    subprocess.run(command, check=True, cwd=tmp_path)
    assert len(calls(tmp_path)) >= 3 and len(set(calls(tmp_path))) == 1


def test_a_shadow_stops_at_a_write_until_it_has_consent_and_then_uses_its_own_key(tmp_path: Path) -> None:
    save_while_a_write_waits(tmp_path)
    before = calls(tmp_path)
    with launch(tmp_path, NAMED, *SHADOW, "--allow-writes=pai") as job:
        assert "none of its lookups" in settled(job)
    with launch(tmp_path, NAMED, *SHADOW) as job:
        wait_for(lambda: "--allow-writes pay" in settled(job))
    assert calls(tmp_path) == before
    with launch(tmp_path, NAMED, *SHADOW, "--allow-writes=pay") as job:
        job.await_protection()
        assert job.values("out", 1) == [1]
    assert len(set(calls(tmp_path))) == 2


def test_the_consent_that_a_renamed_job_had_at_its_import_lasts(tmp_path: Path) -> None:
    save_while_a_write_waits(tmp_path)
    with launch(tmp_path, NAMED, *SHADOW, "--allow-writes=pay") as job:
        job.await_protection()
        job.values("out", 1)
        stop(job)
    with launch(tmp_path, NAMED, *SHADOW[:2]) as job:
        job.await_protection()
        job.send("in", 2)
        assert job.values("out", 2) == [1, 2]


def test_a_renamed_job_has_a_checkpoint_before_it_makes_a_write_that_it_inherits(tmp_path: Path) -> None:
    noting = NAMED.replace(
        "    while not",
        """        print(*glob.glob("shadow/checkpoints/*/*/parts/*_[01]"), file=open("parts", "a"), flush=True)
    while not""",
    ).replace("import asyncio", "import asyncio, glob")
    save_while_a_write_waits(tmp_path, noting)
    with launch(tmp_path, noting, *SHADOW, "--allow-writes=pay", "--checkpoint-interval=1h") as job:
        job.await_protection()
        assert job.values("out", 1) == [1]
    own = {it.name for it in tmp_path.glob("shadow/checkpoints/*/*/parts/*_[01]")}
    at_call = next(line for line in (tmp_path / "parts").read_text().splitlines() if line).split()
    assert len(own) >= 2 and own <= {Path(it).name for it in at_call}


def test_a_write_that_waits_in_a_savepoint_is_held_to_its_request(tmp_path: Path) -> None:
    save_while_a_write_waits(tmp_path)
    other = NAMED.replace("ask=lambda payment: payment", "ask=lambda payment: -payment")
    with launch(tmp_path, other, "--dir=moved", "--from=saved") as job:
        wait_for(lambda: "--await-lookups" in settled(job))
    with launch(tmp_path, NAMED, "--dir=moved") as job:
        job.await_protection()
        assert job.values("out", 1) == [1]
    assert len(set(calls(tmp_path))) == 1
