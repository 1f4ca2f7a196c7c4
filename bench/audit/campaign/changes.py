"""Rounds of Atlas, in which models are set during the faults, and the table is loaded again between the storms."""

import random
import threading
import time
from typing import Any

import faults
from atlas import KafkaAtlas
from heavy import HeavyRound, Settings
from world import BINARIES, wait_for


def set_model(run: "ChangeRound", draw: random.Random) -> None:
    """Mostly something fails during the switch. Some files do not load, and must be refused."""
    with faults.free(run.model_lock) as is_free:
        if not is_free:
            return
        weight, is_sound = run.load.weight + 1, draw.random() < 0.85
        file = run.folder / (f"weight-{weight}" if is_sound else "no-weight")
        file.write_text(str(weight) if is_sound else "heavy")
        if draw.random() < 0.6:
            run.strike(draw.choice(run.QUICK), random.Random(draw.random()))
        run.tell(f"set the model to {file.name}")
        done, said = run.job.command("model", "set", "weight", file, seconds=20 if is_sound else 4)
        while is_sound and not done and not run.is_out_of_patience():
            done, said = run.job.command("model", "set", "weight", file, seconds=20)
        run.tell(f"{file.name}: {done}, {said}")
        if done and is_sound:
            run.load.weight = weight
            run.tally["models set"] += 1
        elif done or is_sound and not run.job.failure:
            run.breaches.append(f"model: `tarn model set` of {file.name} said: {said}")


class ChangeRound(HeavyRound):
    load: KafkaAtlas
    MODE = "changes"
    FAULTS = HeavyRound.FAULTS | {"set_model": (set_model, 50, "processes")}

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"job": "atlas", "rate": 1000}

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        self.model_lock, weight = threading.Lock(), self.folder / "weight-1"
        weight.write_text("1")
        flags |= {"kafka-option": "trust.tombstones=true"} if it["planted"] else {}
        words = [BINARIES / "atlas", "--prefix", self.prefix, "--weight", weight]
        super().begin(it, flags, lambda level: [*words, "--level", str(level)], *surroundings)

    def storm(self) -> None:
        if self.tally["recoveries"] and self.operate("stop")[0]:
            self.change_the_table()
        super().storm()

    def change_the_table(self) -> None:
        """While the job is stopped. It starts, under faults, only when Kafka has dropped every tombstone."""
        self.job.retire(self.job.processes)
        self.load.write_era()
        self.tell(f"the table is in era {self.load.era}")
        assert wait_for(self.load.has_no_tombstones, 90, 1.1), "Kafka kept the tombstones"
        faults.replace_all(self, self.draw.choice([self.job.parallelism, self.draw.randint(1, 5)]))
        self.aim(self.draw, self.draw.choice(["reshaping", "running"]), 0.8)
        self.tally["reloads"] += bool(
            self.wait_out(lambda: self.job.status().get("state") == "running", "the job to run")
        )
        time.sleep(self.draw.uniform(0, 2))
