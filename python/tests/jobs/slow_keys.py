"""Has keys that cannot be read until the file `go` exists, as if there were very many."""

import enum
import time
from pathlib import Path

import tarn


class Tier(enum.Enum):
    GOLD = "gold"

    @classmethod
    def _missing_(cls, _: object) -> "Tier":
        Path("reading").touch()
        while not Path("go").exists():
            time.sleep(0.01)
        return cls.GOLD


def tier_of(_: int) -> Tier:
    return Tier.GOLD


if __name__ == "__main__":
    job = tarn.Job("slow-keys")
    counts = job.source("in", int).key_by(tier_of).features({"n": tarn.Count()}, over=["1d"], name="tier")
    counts.map(lambda it: it.record).sink("out")
    job.main()
