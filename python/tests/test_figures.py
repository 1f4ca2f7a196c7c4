"""What the status and the console are given to show is true."""

import json
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import JOBS, Launcher, wait_for

JOB = JOBS / "watched.py"
FLAGS = ["--disk-reserve", "1MiB", "--partitions", "1", "--parallelism", "1"]


@pytest.fixture
def job(tmp_path: Path) -> Iterator[Launcher]:
    with Launcher(tmp_path, JOB, flags=FLAGS) as launcher:
        launcher.await_protection()
        yield launcher


def test_the_sample_of_output_has_numeric_keys_as_they_are(job: Launcher) -> None:
    def key_of(value: str) -> str | None:
        with urllib.request.urlopen(f"{job.variables['TARN_URL']}/history") as answer:
            return next((it["key"] for it in json.load(answer)["output"] if it["value"] == value), None)

    for key in [7, -7, 4000123456789012345, 2**64 - 2, 1.5, -0.25]:
        job.send(f"{type(key).__name__}s", key)
        assert wait_for(lambda: key_of(str(key))) == str(key)  # noqa: B023


def test_a_long_decimal_key_is_not_rounded_and_dead_letters_say_where_they_are(job: Launcher) -> None:
    job.send("sales", "nonsense", {"price": "1234567890123456789.10"})
    wait_for(lambda: '"sales":1' in job.tarn("state", "count", "1234567890123456789.10"))
    wait_for(lambda: "`tarn tail failed`" in str(job.status().get("warnings")))


def test_a_lookup_whose_calls_wait_for_their_turn_is_the_bottleneck(job: Launcher) -> None:
    job.send("questions", *range(500))
    wait_for(lambda: "answers to its lookups" in str(job.status().get("bottleneck")))


def test_a_stage_that_draws_a_uuid_is_not_called_unrepeatable(job: Launcher) -> None:
    until = time.monotonic() + 6
    while time.monotonic() < until:
        job.send("unnamed", *range(20))
        time.sleep(0.1)
    assert "not repeatable" not in str(job.status()["warnings"])


@pytest.mark.parametrize(("stream", "output"), [("backlog", "late"), ("far", "later")])
def test_after_a_restart_a_backlog_counts_from_the_start_and_nobody_is_said_to_have_died(
    tmp_path: Path, stream: str, output: str
) -> None:
    with Launcher(tmp_path, JOB, flags=FLAGS) as job:
        job.await_protection()
        job.send(stream, *[1] * 30_000)
        job.lines(output, 1)
        job.tarn("checkpoint")
        job.process.terminate()
        job.process.wait()
    with Launcher(tmp_path, JOB, flags=FLAGS) as job:
        assert job.await_protection()["recoveries"][0]["cause"] == "the job was restarted"
        time.sleep(3)
        assert job.status()["lag_ms"] > 2500
        with urllib.request.urlopen(f"{job.variables['TARN_URL']}/history") as answer:
            assert json.load(answer)["latencies"][-1]["p50_ms"] > 1000
