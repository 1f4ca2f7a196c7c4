"""The merge of a backlog waits for a partition however long its store gives nothing."""

import base64
import contextlib
import socket
import socketserver
import threading
import time
from pathlib import Path

from known_issues import launch
from support import server, wait_for
from test_kafka_changes import Broker

FETCH = b"\0\1"
# A partition was once passed over after ten seconds.
SILENCE_S = 12
COUNTS = """
job = tarn.Job("counts")
now_us = {now_us}
streams = [job.source(name, int, time=lambda it: now_us + it, lag=0, name=name) for name in ("prompt", "silent")]
counted = streams[0].union(streams[1]).key_by(lambda _: 0).features({{"n": tarn.Count()}}, over=["1h"], name="count")
counted.map(lambda it: [it.record, it.features["n_1h"]]).sink("out")
"""


class Proxy(socketserver.ThreadingTCPServer):
    """Holds up every fetch of one topic until it is told to let go."""

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.broker_port, self.topic_id = 29960, b"no topic has this id"
        self.is_holding, self.lets_go = threading.Event(), threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Relay(socketserver.StreamRequestHandler):
    server: Proxy

    def handle(self) -> None:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.broker_port)) as broker:
            threading.Thread(target=self.pass_answers, args=[broker], daemon=True).start()
            while size := self.rfile.read(4):
                request = self.rfile.read(int.from_bytes(size))
                if request.startswith(FETCH) and self.server.topic_id in request:
                    self.server.is_holding.set()
                    self.server.lets_go.wait()
                broker.sendall(size + request)

    def pass_answers(self, broker: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while answer := broker.recv(1 << 16):
                self.connection.sendall(answer)


def test_no_record_passes_the_earlier_ones_of_a_partition_that_is_silent_for_long(tmp_path: Path) -> None:
    with Proxy() as proxy:
        address = f"127.0.0.1:{proxy.server_address[1]}"
        settings = ["--set", "num.partitions=1", "--set", f"advertised.listeners=PLAINTEXT://{address}"]
        with server("kafka", tmp_path, proxy.broker_port, "--heap", "256m", *settings):
            broker = Broker(tmp_path, address)
            for topic, numbers in ("prompt", [2, 4]), ("silent", [1, 3]):
                broker.topic("create", topic)
                broker.send(topic, *numbers)
            topic_id = (tmp_path / "kafka-1/data/silent-0/partition.metadata").read_text().split()[-1]
            proxy.topic_id = base64.urlsafe_b64decode(topic_id + "==")
            with launch(tmp_path, COUNTS.format(now_us=int(time.time() - 60) * 10**6), broker.flag) as job:
                job.await_protection()
                wait_for(proxy.is_holding.is_set)
                time.sleep(SILENCE_S)
                proxy.lets_go.set()
                counts = wait_for(lambda: it if len(it := broker.values("out")) == 4 else None)
    assert sorted(counts) == [[number, number] for number in (1, 2, 3, 4)]
