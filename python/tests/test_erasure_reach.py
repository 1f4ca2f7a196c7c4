"""`tarn erase` reaches every copy that Tarn has made of a key, or says which it has not."""

import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from known_issues import launch, script
from support import PATIENCE_S, PROGRAMS, Launcher, server, wait_for

CARD = "Zq7Xw9Jk3Vb5Np1Ym8Rt"
COUNTS = """
import os

class Total(tarn.State):
    count: int = 0

def count(card: str, total: Total) -> str:
    if os.path.exists("broken"):
        raise KeyError(card)
    total.count += 1
    return card

job = tarn.Job("cards")
job.source("in", tarn.Text()).key_by(lambda it: it).process(count).sink("out")
"""
TABLES = """
CREATE TABLE p (card TEXT, cents DECIMAL(6, 2), at TIMESTAMP, WATERMARK FOR at AS at);
CREATE TABLE a (card TEXT, n BIGINT); CREATE TABLE b (n BIGINT);
INSERT INTO a SELECT card, count(*) OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM p;
INSERT INTO b """


def holders(folder: Path) -> list[Path]:
    found = []
    for path in folder.rglob("*"):
        try:
            found += [path] if CARD.encode() in path.read_bytes() else []
        except (FileNotFoundError, IsADirectoryError):
            continue
    return found


def test_no_checkpoint_keeps_a_record_that_was_done_with_before_the_erasure(tmp_path: Path) -> None:
    # Consumers of quiet channels acknowledge a few times in a silence, so a long one spans all of an erasure's checkpoints.
    (tmp_path / "job.py").write_text(f"import tarn\n{COUNTS}\njob.main()")
    with Launcher(tmp_path, "job.py", flags=["--disk-reserve=1MiB", "--silence=60s", "--parallelism=2"]) as job:
        job.await_protection()
        job.send("in", CARD)
        job.lines("out", 1)
        job.tarn("checkpoint")
        assert holders(tmp_path / "tarn-data/checkpoints")
        job.tarn("erase", "--stages=count", f"--key={CARD}")
        assert holders(tmp_path / "tarn-data/checkpoints") == []


def test_a_recovery_keeps_no_key_that_its_failure_has_quoted(tmp_path: Path) -> None:
    (tmp_path / "broken").touch()
    with server("etcd", tmp_path / "etcd", 29790) as etcd, launch(tmp_path, COUNTS, f"--etcd={etcd}") as job:
        job.await_protection()
        job.send("in", CARD)
        assert CARD in wait_for(lambda: job.status().get("error"))
        (tmp_path / "broken").unlink()
        job.tarn("recover", "--yes")
        job.lines("out", 1)
        job.tarn("erase", "--stages=count", f"--key={CARD}")
        assert holders(tmp_path / "tarn-data/checkpoints") == []
        [waiver] = job.status()["waivers"]
        assert waiver["error"].startswith("a stage failed") and CARD not in str(waiver)


def has_remover(pid: int) -> bool:
    """Until a child runs its own program, it may still be in its parent's process group. No state is written before then."""
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return any("remove-after-input" in Path(f"/proc/{it}/cmdline").read_text() for it in children)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_savepoint_leaves_no_temporary_folder(tmp_path: Path, ending: signal.Signals) -> None:
    (scratch := tmp_path / "scratch").mkdir()
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.send("in", CARD)
        job.lines("out", 1)
        words, variables = ["tarn", "savepoint", str(tmp_path / "first")], job.variables | {"TMPDIR": str(scratch)}
        # With its workers paused, the job takes no checkpoint, so the command cannot end by itself.
        pids = [it["pid"] for it in job.status()["workers"]]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        command = subprocess.Popen(words, env=variables, start_new_session=True)
        try:
            wait_for(lambda: has_remover(command.pid))
            [folder] = scratch.iterdir()
            (folder / "state").write_text(CARD)
        finally:
            os.killpg(command.pid, ending)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        assert command.wait(PATIENCE_S) == -ending
        wait_for(lambda: not list(scratch.iterdir()))


def test_a_backfill_that_is_killed_before_its_workers_run_leaves_no_temporary_folder(tmp_path: Path) -> None:
    (scratch := tmp_path / "scratch").mkdir()
    # This stands for a job that is slow to start. It ends with the command.
    job = ["sh", "-c", "touch started; exec cat"]
    words = [f"{PROGRAMS}/tarn", "backfill", "--input=in=rows", "--output=out=out", "--", *job]
    with subprocess.Popen(words, cwd=tmp_path, env=os.environ | {"TMPDIR": str(scratch)}) as command:
        try:
            wait_for((tmp_path / "started").exists)
            assert list(scratch.iterdir())
        finally:
            command.kill()
    wait_for(lambda: not list(scratch.iterdir()))


def test_an_import_that_is_killed_leaves_no_copy_of_the_state(tmp_path: Path) -> None:
    # This bucket never answers, so the import cannot end by itself.
    with socket.create_server(("127.0.0.1", 0)) as bucket:
        files = f"--import=count=http://127.0.0.1:{bucket.getsockname()[1]}/bucket/rows"
        words = [
            f"{PROGRAMS}/tarn",
            "run",
            files,
            "--http=127.0.0.1:0",
            "--",
            sys.executable,
            str(script(tmp_path, COUNTS)),
        ]
        variables = os.environ | {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
        bucket.settimeout(PATIENCE_S)
        with subprocess.Popen(words, cwd=tmp_path, env=variables, start_new_session=True) as command:
            try:
                connection, _ = bucket.accept()
                [folder] = tmp_path.glob("tarn-data/check/import-0/*")
                (folder / "state").write_text(CARD)
            finally:
                os.killpg(command.pid, signal.SIGKILL)
        with connection:
            wait_for(lambda: not folder.exists())


@pytest.mark.parametrize(
    ("query", "stage", "key"),
    [
        ("SELECT count(*) AS n FROM p GROUP BY card, date_trunc('day', at)", "b.windows", f'["{CARD}", "2030-01-09"]'),
        ("SELECT count(*) AS n FROM p GROUP BY cents, date_trunc('day', at)", "b.windows", '[1.5, "2030-01-09 00:00"]'),
        (
            "SELECT count(*) OVER (PARTITION BY cents ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM p",
            "b.by-cents",
            "1.5",
        ),
    ],
)
def test_in_sql_a_key_is_read_by_its_columns(tmp_path: Path, query: str, stage: str, key: str) -> None:
    (tmp_path / "job.sql").write_text(TABLES + query)
    with Launcher(tmp_path, flags=["--disk-reserve=1MiB", "--silence=1s"], program="job.sql") as job:
        job.await_protection()
        job.send("p", {"card": CARD, "cents": 1.5, "at": "2030-01-09 09:00:00"})
        # Only once they have come to their stages is the job at rest.
        wait_for(lambda: job.status()["records_read"])
        job.tarn("savepoint", str(tmp_path / "at-rest"))

        with pytest.raises(AssertionError, match="is no key of stage .*: its key is"):
            job.tarn("erase", f"--stages={stage}", f"--key={CARD}")
        with pytest.raises(AssertionError, match="is no key of stage"):
            job.tarn("erase", f"--stages={stage}", "--key=" + key.replace("1.5", "1.501").replace("2030", "day"))
        said = job.tarn("erase", "--all-stages", f"--key={CARD}", "--state-only")
        assert f'erased "{CARD}" from ["a.' in said and f'"{stage}"' in said.split("NOT looked in")[1]
        assert "done: erased" in job.tarn("erase", f"--stages={stage}", f"--key={key}")
        assert holders(tmp_path / "tarn-data/checkpoints") == [] or CARD not in key
