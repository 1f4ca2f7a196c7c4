"""What the tests of open bugs share; see docs/known-issues.md."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest
import tarn
from support import PATIENCE_S, Launcher, wait_for
from tarn.testing import JobFailed, TestRun


class KnownSymptom(Exception):
    """An open bug has shown in just the way that is on record."""


def known_issue(ids: str) -> pytest.MarkDecorator:
    """The test must fail with its bug's symptom. Passing is a failure, and so is failing in any other way."""
    return pytest.mark.xfail(strict=True, raises=KnownSymptom, reason=ids)


def expect(got: object, *right: object, symptom: object) -> None:
    """Asks for any of the `right` results. `symptom` is what the bug gives."""
    if got == symptom:
        raise KnownSymptom(f"expected one of {right}, got {got!r}")
    assert got in right, f"expected one of {right}, got {got!r}"


@contextlib.contextmanager
def no_failure(*, symptom: str) -> Iterator[None]:
    """Asks that the job runs. `symptom` is a part of the error that the bug gives."""
    try:
        yield
    except (JobFailed, tarn.PlanError) as error:
        if symptom in str(error):
            raise KnownSymptom(error) from error
        raise


def running(job: tarn.Job, parallelism: int = 1) -> contextlib.closing[TestRun]:
    return contextlib.closing(TestRun(job, parallelism=parallelism, faults=False))


def script(folder: Path, code: str) -> Path:
    """Writes a program whose `code` makes a `job`."""
    path = folder / "job.py"
    path.write_text(f"import tarn\n{code}\njob.main()\n")
    return path


def launch(folder: Path, code: str, *flags: str, parallelism: int = 1) -> Launcher:
    # A shorter silence evicts workers on a crowded machine, and a longer one delays each restart.
    settings = ["--disk-reserve", "1MiB", "--silence", "1s", "--parallelism", str(parallelism)]
    return Launcher(folder, script(folder, code), flags=[*settings, *flags])


def settled(job: Launcher) -> str:
    """Waits until the job runs and gives nothing, or until it has failed or been refused and gives the reason."""

    def outcome() -> list[str]:
        if job.process.poll() is not None:
            return [job.log.read_text()]
        status = job.status()
        return [status["error"]] if status.get("state") == "failed" else [""] if status.get("protected") else []

    return wait_for(outcome)[0]


def stop(job: Launcher) -> None:
    job.tarn("stop")
    job.process.wait(PATIENCE_S)
