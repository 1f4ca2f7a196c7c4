"""Scores each payment twice with a model that can be replaced, and keeps each card's sum of those scores."""

import argparse
import json
import os
import time
from pathlib import Path
from typing import Any

import tarn


class Card(tarn.State):
    payments: int = 0
    total: int = 0


def load(path: Path) -> int:
    """The file may ask for a crash, or for a wait until a file exists."""
    model = json.loads(path.read_text())
    if "crash" in model:
        os.abort()
    if gate := model.get("gate"):
        Path(f"{gate}-{os.getpid()}").touch()
        while not os.path.exists(gate):
            time.sleep(0.01)
    if "STRICT" in os.environ and len(model) > 1:
        raise ValueError("it has more than a weight")
    return int(model["weight"])


def describe(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("weighed")
    model = job.model(arguments.model, load, name="fraud")

    def first(ids: list[int]) -> list[dict[str, Any]]:
        return [{"id": id, "versions": [model.version], "scores": [id * model.value]} for id in ids]

    def second(payment: dict[str, Any], card: Card) -> dict[str, Any]:
        assert model.value >= 0, "the weight is negative"
        payment["versions"].append(model.version)
        payment["scores"].append(payment["id"] * model.value)
        card.payments += 1
        card.total += sum(payment["scores"])
        return payment | {"number": card.payments, "total": card.total}

    payments = job.source("payments", int, time=lambda id: 1_700_000_000_000_000 + id, lag=3600)
    payments.map_batch(first).key_by(lambda it: it["id"] % 7).process(second).sink("verdicts")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("model")
    tarn.main(describe, parser)
