"""Rounds in which Kafka gives no producer an epoch for a while, so that new sinks stand in for the ones that they replace."""

import random
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import faults
from rounds import Round
from world import background, wait_for

Settings = dict[str, Any]
INIT_PRODUCER_ID = 22
# What may follow while sinks are standing in.
LATER = ["cut_and_strike", "pause_workers", "wipe_too_many", "strike_brokers", "kill_leader", "stop_and_rescale"]


class StandInRound(Round):
    """A replaced sink's last batches come late, or are in the log unacknowledged, while its heir goes on in its epoch."""

    MODE = "stand-ins"

    def adjust(self, it: Settings, flags: Settings) -> None:
        it |= {"job": "loom", "sink": "idempotent", "hosts": 3, "doubled": 0, "tolerate": 1, "parallelism": 4}
        it |= {"rate": 300, "ballast": 0, "large": 0.002, "apart": True}
        it |= dict.fromkeys(["tables", "aborts", "switches", "clocks"], False)
        flags |= {"silence": "500ms", "memory": "256MiB", "checkpoint-interval": "2s", "cut-interval": "200ms"}

    @contextmanager
    def no_epochs(self) -> Iterator[None]:
        """The brokers drop each packet of the hosts' that begins such a request."""
        hosts = ", ".join(it.address for it in self.hosts)
        rule = f"ip saddr {{ {hosts} }} meta l4proto tcp @ih,32,16 {INIT_PRODUCER_ID} drop"

        def everywhere(script: str) -> None:
            for broker in self.stores.brokers:
                subprocess.run([*broker.enter, "nft", script], check=True)

        everywhere(f"add table ip epochs {{ chain epochs {{ type filter hook input priority 0; {rule}; }}; }}")
        try:
            yield
        finally:
            everywhere("delete table ip epochs")

    def hold_batches(self) -> None:
        draw, brokers = self.draw, self.stores.brokers
        worker, held = draw.choice(self.job.workers()), faults.some(draw, brokers, (0, 1, 1, 2, 9))
        before, after, lag = draw.uniform(0.03, 0.4), draw.uniform(0.3, 2.5), draw.choice([0, draw.uniform(0.3, 1.5)])
        leader, follower = draw.sample(brokers, 2)
        self.tell(f"cut {worker} from {held}, pause it after {before:.2f} s, and heal that {after:.2f} s later")
        self.note_fault("hold a replaced sink's batches")

        def hold_follower() -> None:
            self.tell(f"{follower} does not copy {leader} for {lag:.2f} s")
            with self.network.cut([follower], [leader], "out"):
                time.sleep(lag)

        lagging = [background(hold_follower)] if lag else []
        with self.network.cut([worker.node], held, draw.choice(["out", "out", "in"])):
            time.sleep(before)
            worker.signal(signal.SIGSTOP)
            time.sleep(after)
        time.sleep(draw.choice([0, 0.2, 2]))
        worker.signal(signal.SIGCONT)
        for thread in lagging:
            thread.join()

    def count_stand_ins(self) -> int:
        return sum(it.read_text(errors="replace").count("sink stands in") for it in self.folder.glob("worker*.log"))

    def storm(self) -> None:
        deadline = time.time() + self.options.seconds
        while time.time() < deadline and not self.job.failure and not self.breaches:
            wait_for(lambda: self.is_well() and not self.operator.locked(), 60)
            time.sleep(self.draw.uniform(1, 2.5))
            with self.no_epochs():
                self.hold_batches()
                time.sleep(self.draw.uniform(0, 2))
                if self.draw.random() < 0.5:
                    self.strike(faults.FAULTS[self.draw.choice(LATER)][0], random.Random(self.draw.random()))
                    time.sleep(1)
        self.tally["stand-ins"] = self.count_stand_ins()

    def judge(self, inputs: Any) -> Iterator[str]:
        yield from super().judge(inputs)
        if not self.tally["stand-ins"]:
            yield "the rig: no sink stood in"
