"""A source takes no old answer of its store for news."""

import base64
import os
import signal
import time
from pathlib import Path

from known_issues import launch, script
from support import Launcher, server, wait_for
from test_figures import history
from test_kafka_changes import Broker
from test_silent_partitions import Proxy

# Well over the second after which a partition is behind. A longer wait changes no outcome.
AGE_S = 4
COUNTS = """
job = tarn.Job("counts")
streams = [job.source(name, dict, time="at", lag=5, name=name).key_by("key") for name in ("prompt", "silent")]
counted = streams[0].union(streams[1]).features({"n": tarn.Count()}, over=["1h"], name="count")
counted.map(lambda it: [it.record["name"], it.features["n_1h"]]).sink("out")
"""
COPY = """
job = tarn.Job("copy")
job.source("in", int).sink("out")
"""


def await_age(sent_at: float) -> None:
    wait_for(lambda: time.monotonic() >= sent_at + AGE_S)


def test_features_wait_for_a_partition_that_falls_silent_after_it_has_caught_up(tmp_path: Path) -> None:
    with Proxy() as proxy:
        address, proxy.broker_port = f"127.0.0.1:{proxy.server_address[1]}", 29980
        settings = ["--set", "num.partitions=1", "--set", f"advertised.listeners=PLAINTEXT://{address}"]
        with server("kafka", tmp_path, proxy.broker_port, "--heap", "256m", *settings):
            broker = Broker(tmp_path, address)

            def send(topic: str, key: int, name: str) -> None:
                broker.send(topic, {"key": key, "name": name, "at": time.time_ns() // 1000})

            def counts() -> dict[str, int]:
                return dict(broker.values("out"))

            for topic in "prompt", "silent", "out":
                broker.topic("create", topic)
            with launch(tmp_path, COUNTS, broker.flag) as job:
                job.await_protection()
                for topic in "prompt", "silent":
                    send(topic, 0, topic)
                wait_for(lambda: len(counts()) == 2)
                # A fetch names only the partitions that have moved, so it takes one more record to hold one.
                topic_id = (tmp_path / "kafka-1/data/silent-0/partition.metadata").read_text().split()[-1]
                proxy.topic_id = base64.urlsafe_b64decode(topic_id + "==")
                send("silent", 0, "last")
                wait_for(proxy.is_holding.is_set)
                send("silent", 1, "earlier")
                await_age(time.monotonic())
                send("prompt", 1, "later")
                # The record waits, and nothing shows that it does.
                deadline = time.monotonic() + 10
                wait_for(lambda: "later" in counts() or time.monotonic() > deadline)
                proxy.lets_go.set()
                wait_for(lambda: len(counts()) == 5)
                assert counts()["later"] == 2


def test_a_message_that_came_during_a_pause_has_its_age(tmp_path: Path) -> None:
    flags = ["--disk-reserve", "1MiB", "--silence", "20s", "--parallelism", "1", "--tolerate", "0"]
    with Launcher(tmp_path, script(tmp_path, COPY), flags=flags, workers=1) as job:
        wait_for(lambda: job.status().get("state") == "running")
        job.send("in", 0)
        job.values("out", 1)
        [first] = wait_for(lambda: history(job)["latencies"])
        [pid] = [it["pid"] for it in job.status()["workers"]]
        os.kill(pid, signal.SIGSTOP)
        try:
            # Meanwhile the log answers the worker's last question, and says that it has nothing.
            await_age(time.monotonic())
            job.send("in", 1)
            await_age(time.monotonic())
        finally:
            os.kill(pid, signal.SIGCONT)
        job.values("out", 2)
        [second] = wait_for(lambda: [it for it in history(job)["latencies"] if it["at_unix_ms"] > first["at_unix_ms"]])
        assert second["max_ms"] >= (AGE_S - 1) * 1000
