"""`tarn model set`. Each verdict is scored again with the version that it names, and must add up with its card's state."""

import hashlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import duckdb
import pytest
import tarn
from known_issues import running, stop
from support import JOBS, PATIENCE_S, PROGRAMS, Launcher, wait_for
from tarn.testing import JobFailed

JOB, FLAGS = JOBS / "weighed.py", ["--disk-reserve", "1MiB", "--silence", "1s"]


class Models:
    """Writes files, and remembers each version's weight."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.weights = folder, dict[str, int]()

    def write(self, weight: int, **more: object) -> str:
        path = self.folder / f"weight-{weight}.json"
        path.write_text(json.dumps({"weight": weight, **more}))
        self.weights[version_of(path)] = weight
        return str(path)

    def check(self, verdicts: list[Any], ids: Iterable[int]) -> None:
        assert sorted(it["id"] for it in verdicts) == list(ids)
        counts, totals = Counter[int](), Counter[int]()
        for verdict in sorted(verdicts, key=lambda it: it["number"]):
            id, card = verdict["id"], verdict["id"] % 7
            assert verdict["scores"] == [id * self.weights[it] for it in verdict["versions"]]
            counts[card] += 1
            totals[card] += sum(verdict["scores"])
            assert (verdict["number"], verdict["total"]) == (counts[card], totals[card])


def version_of(path: str | Path) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()[:12]


class Payments:
    def __init__(self) -> None:
        self.count, self.lock = 0, threading.Lock()

    def send(self, job: Launcher) -> range:
        with self.lock:
            ids = range(self.count, self.count + 21)
            job.send("payments", *ids)
            self.count = ids.stop
        return ids

    @contextmanager
    def flowing(self, job: Launcher) -> Iterator[None]:
        def flow() -> None:
            while not has_ended.wait(0.02):
                self.send(job)

        with ThreadPoolExecutor() as threads:
            has_ended = threading.Event()
            flowing = threads.submit(flow)
            try:
                yield
            finally:
                has_ended.set()
            flowing.result()

    def expect(self, job: Launcher, file: str) -> None:
        """The status names that file's version, and both stages use it for whatever is sent now."""
        ids = self.send(job)

        def verdicts() -> list[Any]:
            found = [it for it in job.values("verdicts", 1) if it["id"] in ids]
            return found if len(found) >= len(ids) else []

        assert {version for it in wait_for(verdicts) for version in it["versions"]} == {version_of(file)}
        assert [it["version"] for it in wait_for(lambda: job.status().get("models"))] == [version_of(file)]


def test_verdicts_name_their_versions_through_kills_and_rollbacks_during_switches(tmp_path: Path) -> None:
    models, payments = Models(tmp_path), Payments()
    own = models.write(1)

    def roll_back() -> None:
        status = job.await_protection()
        for worker in status["workers"]:
            os.kill(worker["pid"], signal.SIGKILL)
        wait_for(lambda: job.status().get("rollbacks", 0) > status["rollbacks"])

    def kill_leader() -> None:
        os.kill(next(it["pid"] for it in job.await_protection()["coordinators"] if it["leader"]), signal.SIGKILL)

    # With so few checkpoints, each replay crosses the switches before it.
    with Launcher(tmp_path, JOB, own, flags=[*FLAGS, "--checkpoint-interval", "10m"]) as job:
        job.await_protection()
        with payments.flowing(job), ThreadPoolExecutor() as threads:
            for number, fault in enumerate([lambda: job.kill(0), roll_back, kill_leader]):
                gate = tmp_path / f"gate{number}"
                file = models.write(10 + number, gate=str(gate))
                job.await_protection()
                setting = threads.submit(job.tarn, "model", "set", "fraud", file)
                wait_for(lambda gate=gate: list(tmp_path.glob(f"{gate.name}-*")))  # type: ignore[misc]
                fault()
                gate.touch()
                assert version_of(file) in setting.result()
                payments.expect(job, file)
                job.tarn("model", "set", "fraud", file := models.write(20 + number))
                fault()
                payments.expect(job, file)
            job.tarn("model", "set", "fraud", own)
            payments.expect(job, own)
        verdicts = job.values("verdicts", payments.count)
        models.check(verdicts, range(payments.count))
        assert {version for it in verdicts for version in it["versions"]} == set(models.weights)
        assert not [it for it in job.await_protection()["warnings"] if "repeat" in it]


def test_a_worker_that_was_away_during_a_switch_scores_nothing_with_the_old_version(tmp_path: Path) -> None:
    models, payments, gate = Models(tmp_path), Payments(), tmp_path / "gate"
    own, file = models.write(1), models.write(2, gate=str(gate))
    gate.touch()
    with Launcher(tmp_path, JOB, own, flags=FLAGS, workers=2) as job:
        away, other = [it["pid"] for it in job.await_protection()["workers"]]
        payments.expect(job, own)
        os.kill(away, signal.SIGSTOP)
        try:
            wait_for(lambda: len(job.status().get("workers", [])) == 1)
            job.tarn("model", "set", "fraud", file)
            gate.unlink()
        finally:
            os.kill(away, signal.SIGCONT)
        # It is back, and cannot finish loading, when it has to take over.
        wait_for(Path(f"{gate}-{away}").exists)
        job.await_protection()
        os.kill(other, signal.SIGKILL)
        wait_for(lambda: other not in [it["pid"] for it in job.status().get("workers", [{"pid": other}])])
        later = payments.send(job)
        # Time for a wrong score, if it is to make any.
        time.sleep(1)
        gate.touch()
        verdicts = job.values("verdicts", payments.count)
        assert {version for it in verdicts if it["id"] in later for version in it["versions"]} == {version_of(file)}
        models.check(verdicts, range(payments.count))


def test_a_file_that_does_not_load_is_refused(tmp_path: Path) -> None:
    models, payments = Models(tmp_path), Payments()
    own = models.write(1)
    (tmp_path / "text").write_text("no JSON")

    def refusal(name: str, file: object) -> str:
        with pytest.raises(AssertionError) as failure:
            job.tarn("model", "set", name, str(file))
        return str(failure.value)

    with Launcher(tmp_path, JOB, own, flags=FLAGS) as job:
        job.await_protection()
        assert "JSONDecodeError" in refusal("fraud", tmp_path / "text")
        assert 'it has ["fraud"]' in refusal("freud", own)
        assert "is a folder" in refusal("fraud", tmp_path)
        with payments.flowing(job):
            assert "died or stood still while loading the file" in refusal("fraud", models.write(2, crash=True))
        payments.expect(job, own)
        assert job.await_protection()["rollbacks"] == 0
        Path(own).write_text("{}")
        assert "Put the old one back" in refusal("fraud", models.write(3))
        models.check(job.values("verdicts", payments.count), range(payments.count))


def test_a_model_stays_set_through_a_rescale_a_restart_and_a_savepoint(tmp_path: Path) -> None:
    models, payments, saved = Models(tmp_path), Payments(), tmp_path / "saved"
    # It is sent in several parts.
    own, file = models.write(1), models.write(2, padding="x" * 2_500_000)
    with Launcher(tmp_path, JOB, own, flags=FLAGS) as job:
        job.await_protection()
        payments.expect(job, own)
        job.tarn("model", "set", "fraud", file)
        assert f"model fraud is at version {version_of(file)} (weight-2.json, set at " in job.tarn("status")
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism", "2")
        payments.expect(job, file)
        stop(job)
    with Launcher(tmp_path, JOB, own, flags=FLAGS) as job:
        job.await_protection()
        payments.expect(job, file)
        job.tarn("savepoint", str(saved))
        # An upgrade that brings a new file of its own has the last word.
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--", "python", str(JOB), newer := models.write(3))
        payments.expect(job, newer)
        models.check(job.values("verdicts", payments.count), range(payments.count))
    (elsewhere := tmp_path / "elsewhere").mkdir()
    flags = [*FLAGS, "--from", str(saved), "--start-at", "earliest", "--yes"]
    with Launcher(elsewhere, JOB, own, flags=flags) as job:
        job.await_protection()
        payments.expect(job, file)


def test_a_model_on_which_the_job_has_failed_can_be_set_back(tmp_path: Path) -> None:
    models, payments = Models(tmp_path), Payments()
    own = models.write(1)
    with Launcher(tmp_path, JOB, own, flags=FLAGS) as job:
        job.await_protection()
        job.tarn("model", "set", "fraud", models.write(-1))
        payments.send(job)
        wait_for(lambda: job.status().get("state") == "failed")
        job.tarn("model", "set", "fraud", own)
        job.process.terminate()
        job.process.wait()
    with Launcher(tmp_path, JOB, own, flags=FLAGS) as job:
        job.await_protection()
        payments.expect(job, own)
        models.check(job.values("verdicts", payments.count), range(payments.count))


def test_waiting_workers_that_cannot_load_a_new_model_do_not_take_over(tmp_path: Path) -> None:
    models, log = Models(tmp_path), tmp_path / "successor.log"
    own = models.write(1)
    with Launcher(tmp_path, JOB, own, flags=FLAGS) as job, log.open("w") as said:
        # The launcher gives its processes their settings as variables.
        given = Path(f"/proc/{job.await_protection()['workers'][0]['pid']}/environ").read_text().split("\0")
        variables = dict(it.split("=", 1) for it in given if "=" in it and "TARN_EXIT_WITH_STDIN" not in it)
        variables |= {"STRICT": "", "TARN_NAME": "next", "TARN_DIR": str(tmp_path / "next")}
        command = [sys.executable, str(JOB), own, "worker", "--upgrade", "--parallelism", "5"]
        successor = subprocess.Popen(command, env=variables, stderr=said)
        try:
            wait_for(lambda: "waits for `tarn upgrade`" in log.read_text())
            job.tarn("model", "set", "fraud", models.write(2, more=True))
            assert successor.wait(PATIENCE_S) and "which this code does not load" in log.read_text()
        finally:
            successor.kill()


def test_a_backfill_uses_the_jobs_own_file(tmp_path: Path) -> None:
    models = Models(tmp_path)
    (tmp_path / "payments.csv").write_text("value\n" + "".join(f"{id}\n" for id in range(100)))
    flags = ["--input", "payments=payments.csv", "--output", "verdicts=verdicts"]
    command = [f"{PROGRAMS}/tarn", "backfill", *flags, "--", sys.executable, str(JOB), models.write(5)]
    subprocess.run(command, cwd=tmp_path, check=True)
    rows = duckdb.execute(f"SELECT to_json(it) FROM '{tmp_path}/verdicts/*.parquet' it").fetchall()
    models.check([json.loads(it) for (it,) in rows], range(100))


def test_a_lookups_request_may_not_depend_on_a_model_that_can_be_replaced(tmp_path: Path) -> None:
    async def service(request: int) -> int:
        return request

    job = tarn.Job("asking", dead_letters="failed")
    model = job.model(Models(tmp_path).write(1), lambda _: 1, name="fraud")
    ids = job.source("ids", int).key_by(lambda id: id)
    ids.lookup(service, ask=lambda id: id * model.value, finish=lambda id, _: id, read_only=True).sink("out")
    with running(job) as run, pytest.raises(JobFailed, match="read the model in a stage before the lookup"):
        run.send("ids", 1)
        run.step()
