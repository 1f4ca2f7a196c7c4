"""Endpoints, features, waiting lookups and backfills that releases of Tarn have saved go on under this build.

`saved_serving` has a fixture for each stored format since 23: a stopped job, its savepoint, and a backfill's savepoint.
Never make one again: see "Stored bytes" in CONTRIBUTING.md. Run as a script, this saves that of the installed wheel.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

import pytest
from known_issues import settled
from support import JOBS, PROGRAMS, Launcher, wait_for

FIXTURES = Path(__file__).parent / "saved_serving"
JOB = JOBS / "saved_serving.py"
CARDS, SAVED_AT, ALL = 3, 12, 20


def start(folder: Path, parallelism: int, *more: str, job: Path = JOB) -> Launcher:
    flags = ["--parallelism", str(parallelism), "--partitions", "1", "--silence", "2s", "--disk-reserve", "1MiB"]
    return Launcher(folder, job, flags=[*flags, *more])


def request(n: int) -> dict[str, Any]:
    return {"id": f"r{n}", "card": f"c{n % CARDS}", "cents": n % 2 + 1}


def payment(n: int) -> dict[str, Any]:
    return request(n) | {"id": n, "at": f"2026-12-01T12:{n:02}:00Z"}


def features(n: int) -> dict[str, int]:
    amounts = [request(it)["cents"] for it in range(n % CARDS, n + 1, CARDS)]
    return {"count_9000d": len(amounts), "spent_9000d": sum(amounts), "amounts_9000d": len(set(amounts))}


def assert_answers(launcher: Launcher, count: int) -> None:
    for n in range(count):
        url, body = f"{launcher.variables['TARN_URL']}/serve/pay", json.dumps(request(n)).encode()
        with urllib.request.urlopen(url, body) as response:
            assert json.load(response) == {"id": f"r{n}", **features(n)}


def assert_scores(launcher: Launcher, numbers: range) -> None:
    scores = sorted(launcher.values("scores", len(numbers)), key=lambda it: it["id"])
    assert scores == [{"id": n, **features(n)} for n in numbers]


@pytest.fixture(params=sorted(FIXTURES.glob("*.tar.xz")), ids=lambda it: it.name)
def folder(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
    return tmp_path


@pytest.mark.parametrize("flags", ["", "--from savepoint --yes"])
def test_a_saved_job_remembers_requests_features_and_calls(folder: Path, flags: str) -> None:
    calls = {path.name for path in folder.glob("call-*")}
    assert len(calls) == SAVED_AT
    with start(folder, 3, *flags.split()) as launcher:
        launcher.await_protection()
        assert_answers(launcher, ALL)
        launcher.send("payments", *map(payment, range(SAVED_AT, ALL)))
        assert_scores(launcher, range(ALL))
        checked = launcher.values("checked", SAVED_AT * (2 if flags else 1))
        assert {f"call-{id}-{key}" for id, key in checked} == calls


@pytest.mark.parametrize("folder", [FIXTURES / "23.tar.xz"], indirect=True)
def test_a_yes_does_not_go_back_to_a_savepoint_that_an_earlier_release_may_have_started_from(folder: Path) -> None:
    with start(folder, 3) as launcher:
        launcher.await_protection()
    with start(folder, 3, "--from", "./savepoint", "--yes") as launcher:
        refusal = settled(launcher)
        assert "may be left over" in refusal
    with start(folder, 3, "--from", "./savepoint", "--go-back", refusal.split("--go-back ")[1][:16]) as launcher:
        assert settled(launcher) == ""


@pytest.mark.parametrize("folder", [FIXTURES / "23.tar.xz"], indirect=True)
@pytest.mark.parametrize("flags", ["", "--from savepoint --yes"])
@pytest.mark.parametrize(("key", "right"), [("(it.card,)", []), ("it.card", [5])])
def test_other_code_at_the_same_version_is_held_against_an_earlier_releases_keys(
    folder: Path, flags: str, key: str, right: list[int]
) -> None:
    changed = folder / JOB.name
    changed.write_text(JOB.read_text().replace('lag=60).key_by("card")', f"lag=60).key_by(lambda it: {key})"))
    with start(folder, 1, *flags.split(), job=changed) as launcher:
        launcher.await_protection()
        launcher.send("payments", payment(SAVED_AT))
        wait_for(lambda: launcher.status().get("error") or len(launcher.lines("scores", SAVED_AT)) > SAVED_AT)
        assert [it["count_9000d"] for it in launcher.values("scores", SAVED_AT) if it["id"] == SAVED_AT] == right


@pytest.mark.parametrize("folder", [FIXTURES / "23.tar.xz"], indirect=True)
def test_the_question_says_that_an_earlier_releases_savepoint_cannot_show_lost_output(folder: Path) -> None:
    assert "output_ends" not in (folder / "savepoint/manifest.json").read_text()
    with start(folder, 1, "--from", "savepoint", "--yes") as launcher:
        launcher.await_protection()
        assert "CANNOT CHECK that the outputs" in launcher.log.read_text().split("Type yes")[0]


@pytest.mark.parametrize("folder", [FIXTURES / "25.tar.xz"], indirect=True)
def test_an_earlier_releases_ids_stand_under_a_type_that_rewrites_none_of_them(folder: Path) -> None:
    changed = folder / JOB.name
    changed.write_text(JOB.read_text().replace("    id: str\n", "    id: str | float\n"))
    with start(folder, 2, job=changed) as launcher:
        launcher.await_protection()
        assert_answers(launcher, ALL)


def test_a_saved_backfill_skips_just_what_it_has_counted(folder: Path) -> None:
    with start(folder, 3, "--dir", "live", "--from", "backfill") as launcher:
        launcher.await_protection()
        launcher.send("payments", *map(payment, range(ALL)))
        assert_scores(launcher, range(SAVED_AT, ALL))


def save(folder: Path) -> None:
    (folder / "history.jsonl").write_text("".join(json.dumps(payment(n)) + "\n" for n in range(SAVED_AT)))
    backfill = ["backfill", "--input", "payments=history.jsonl", "--save", "backfill"]
    subprocess.run([PROGRAMS / "tarn", *backfill, "--", sys.executable, JOB], cwd=folder, check=True)
    with start(folder, 2) as launcher:
        stored_format = launcher.await_protection()["release"]["stored_format"]
        assert_answers(launcher, SAVED_AT)
        launcher.send("payments", *map(payment, range(SAVED_AT)))
        assert_scores(launcher, range(SAVED_AT))
        launcher.send("checks", *map(request, range(SAVED_AT)))
        # A key makes one write at a time, so its other records wait for their turn.
        wait_for(lambda: len(list(folder.glob("call-*"))) == CARDS)
        launcher.tarn("savepoint", str(folder / "savepoint"))
        # A stop waits for the answers, so only the savepoint has lookups that wait.
        (folder / "open").touch()
        launcher.tarn("stop")
        launcher.process.wait()
    FIXTURES.mkdir(exist_ok=True)
    with tarfile.open(FIXTURES / f"{stored_format}.tar.xz", "w:xz") as archive:
        for path in sorted([*folder.iterdir(), *(folder / "tarn-data").iterdir()]):
            if path.suffix != ".log" and path.name != "tarn-data":
                archive.add(path, path.relative_to(folder))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        save(Path(scratch))
