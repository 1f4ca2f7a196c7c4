"""What the status and the console are given to show is true."""

import json
import random
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from support import JOBS, Launcher, wait_for

JOB = JOBS / "watched.py"
FLAGS = ["--disk-reserve", "1MiB", "--partitions", "1", "--parallelism", "1"]


@pytest.fixture(name="job")
def watched(tmp_path: Path) -> Iterator[Launcher]:
    with Launcher(tmp_path, JOB, flags=FLAGS) as launcher:
        launcher.await_protection()
        yield launcher


def history(job: Launcher) -> Any:
    with urllib.request.urlopen(f"{job.variables['TARN_URL']}/history") as answer:
        return json.load(answer)


def test_the_sample_of_output_has_numeric_keys_as_they_are(job: Launcher) -> None:
    def key_of(value: str) -> str | None:
        return next((it["key"] for it in history(job)["output"] if it["value"] == value), None)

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


def test_a_few_dead_letters_are_shown_among_much_other_output(job: Launcher) -> None:
    job.send("sales", *("nonsense" if number % 100 == 50 else {"price": "1"} for number in range(300)))
    wait_for(lambda: len(history(job)["dead_letters"]) == 3)
    assert {it["stream"] for it in wait_for(lambda: history(job)["output"])} == {"counts"}


def test_a_hot_key_has_its_share_of_what_is_sent_though_every_task_is_behind(tmp_path: Path) -> None:
    def hottest() -> Any:
        status = job.status()
        [vertex] = [it for it in status["vertices"] if it["stages"] == ["crawl"]]
        is_blamed = "One hot key" in str(status["bottleneck"])
        return is_blamed and next(
            (it for it in vertex["hot_keys"] if it["key"] == "0" and 60 <= it["percent"] <= 80), None
        )

    chance = random.Random(25)
    with Launcher(tmp_path, JOBS / "skewed.py", flags=["--disk-reserve", "1MiB", "--parallelism", "6"]) as job:
        job.await_protection()
        job.send("in", *(0 if chance.random() < 0.7 else chance.randrange(1, 10**6) for _ in range(200_000)))
        wait_for(hottest)


def test_no_watermark_goes_back_when_an_idle_partition_wakes_with_an_old_record(tmp_path: Path) -> None:
    def stages() -> list[Any]:
        return [stage for vertex in job.status().get("vertices", []) for stage in vertex["event_time"]]

    def send(key: str, second: int) -> None:
        job.tarn("send", "in", input=json.dumps({"key": key, "value": 1_700_000_000 + second}))

    def has_come_late() -> bool:
        send("d", 0)
        return any(it["late_records"] for it in stages())

    flags = ["--disk-reserve", "1MiB", "--partitions", "2", "--parallelism", "2"]
    with Launcher(tmp_path, JOBS / "waking.py", flags=flags) as job:
        job.await_protection()
        send("a", 3600)
        expected = [1_700_003_600_000_000] * 3
        wait_for(lambda: [it["watermark_us"] for it in stages()] == expected)
        # It goes to the other partition, which is kept awake.
        wait_for(has_come_late)
        for kills in range(2):
            if kills:
                job.kill(0)
            for _ in range(5):
                send("d", 0)
                assert {it["watermark_us"] for it in stages()} <= {*expected, None}


@pytest.mark.parametrize(
    ("stream", "output", "event"),
    [("backlog", "late", "restart"), ("far", "later", "restart"), ("unread", "read", "upgrade")],
)
def test_a_backlog_keeps_its_age_and_nobody_is_said_to_have_died_of_a_restart(
    tmp_path: Path, stream: str, output: str, event: str
) -> None:
    def lag_is_right() -> bool:
        least_ms, status, most_ms = 1000 * (time.time() - sent_by), job.status(), 1000 * (time.time() - sent_from)
        # A job's clock is that of its machines to within a second.
        assert least_ms - 1000 <= status.get("lag_ms", least_ms) <= most_ms + 1000, status["state"]
        return status.get("state") == "running" and "lag_ms" in status

    with Launcher(tmp_path, JOB, flags=FLAGS) as job:
        job.await_protection()
        sent_from = time.time()
        job.send(stream, *[1] * 30_000)
        sent_by = time.time()
        job.lines(output, 1)
        wait_for(lambda: job.status().get("lag_ms", 0) > 2500)
        assert not job.status()["lag_is_upper_bound"]
        job.tarn("checkpoint")
        if event == "upgrade":
            job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism", "2")
            wait_for(lag_is_right)
        job.process.terminate()
        job.process.wait()
    with Launcher(tmp_path, JOB, flags=[*FLAGS[:-1], "2" if event == "upgrade" else "1"]) as job:
        wait_for(lag_is_right)
        assert job.status()["lag_is_upper_bound"]
        assert event == "upgrade" or job.await_protection()["recoveries"][0]["cause"] == "the job was restarted"
        job.kill(0)
        wait_for(lag_is_right)
        assert wait_for(lambda: history(job)["latencies"])[-1]["p50_ms"] > 2000
