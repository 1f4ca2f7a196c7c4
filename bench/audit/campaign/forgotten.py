"""A round in which a replaced sink's batches reach partitions that have forgotten its successor's fence."""

import json
import signal
import time
from typing import Any

from confluent_kafka import TopicPartition  # type: ignore[import-not-found]
from confluent_kafka.admin import NewTopic  # type: ignore[import-not-found]
from rounds import Round
from world import ROOT, sh, wait_for

Settings = dict[str, Any]


class ForgottenRound(Round):
    """Each output has one partition, with its only replica on the first broker. Only a tripwire can refuse the batches."""

    MODE = "forgotten"

    def adjust(self, it: Settings, flags: Settings) -> None:
        it |= {"job": "loom", "sink": "idempotent", "hosts": 3, "doubled": 0, "tolerate": 1, "parallelism": 3}
        it |= {"coordinators": 1, "apart": True, "rate": 400, "ballast": 0, "large": 0, "outputs": 0}
        it |= dict.fromkeys(["tables", "aborts", "switches", "clocks"], False)
        flags |= {"silence": "1s", "memory": "256MiB", "checkpoint-interval": "2s", "cut-interval": "200ms"}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        _, stores, _ = surroundings
        self.topics = [self.prefix + stream for stream in ("links", "branches", "cloth")]
        topics = [NewTopic(it, 1, replica_assignment=[[1]], config={"min.insync.replicas": "1"}) for it in self.topics]
        for future in stores.admin.create_topics(topics).values():
            future.result()
        super().begin(it, flags, program, *surroundings)
        # Output that has been deleted cannot be read again.
        self.load.judge = self.load.judge_output  # type: ignore[method-assign, assignment]

    def move_outputs(self, broker: int) -> None:
        plan = self.folder / "moves.json"
        moves = [{"topic": it, "partition": 0, "replicas": [broker]} for it in self.topics]
        plan.write_text(json.dumps({"partitions": moves}))
        tool = f"{ROOT}/scripts/servers tool reassign.ReassignPartitionsCommand"
        sh(f"{tool} --bootstrap-server {self.stores.kafka} --execute --reassignment-json-file {plan}")

        def has_moved() -> bool:
            topics = self.stores.admin.list_topics(timeout=10).topics
            return all(topics[it].partitions[0].replicas == [broker] for it in self.topics)

        assert wait_for(has_moved, 60, 0.2), "the outputs did not move"

    def storm(self) -> None:
        job, broker = self.job, self.stores.brokers[0]
        if not self.wait_out(lambda: self.is_well() and self.load.flows(5), "the job to start"):
            return
        worker, [leader] = self.draw.choice(job.workers()), job.coordinators()

        def held_bytes() -> int:
            sockets = sh(f"ip netns exec {worker.node} ss -Htn state established dst {broker.address}")
            return sum(int(line.split()[1]) for line in sockets.splitlines())

        # While the leader is paused no tick becomes final, so the sinks have output to write next.
        leader.signal(signal.SIGSTOP)
        time.sleep(0.25)
        with self.network.cut([worker.node], [broker], "out"):
            leader.signal(signal.SIGCONT)
            time.sleep(0.3)
            worker.signal(signal.SIGSTOP)
            self.note_fault("hold a replaced sink's batches")
            self.load.is_idle = True
            self.load.flows(60)
            time.sleep(3)
            ends = [TopicPartition(it, 0, -1) for it in self.topics]
            for future in self.stores.admin.delete_records(ends).values():
                future.result()
            self.move_outputs(2)
            self.move_outputs(1)
            self.tally["bytes held"] += held_bytes()
            self.tell(f"the outputs are empty, and have moved and come back. {worker} has {held_bytes()} bytes to send")
        wait_for(lambda: not held_bytes(), 130, 0.5)  # TCP's next attempt.
        time.sleep(3)
        worker.signal(signal.SIGCONT)
        self.load.is_idle = False
