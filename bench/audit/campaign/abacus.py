"""Clients for the job Abacus, and the judgement of its chains, which only an operator's edits may break."""

import itertools
import json
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from load import KafkaLoad

KEYS, MODULUS, HISTORY_ROWS = 400, 1 << 50, 6000
NEW_ROD = {"era": 0, "n": 0, "sum": 0}
Record = dict[str, Any]


@dataclass
class Edit:
    """A key's only edit. One that never said "done" may have been made once, or not at all."""

    rod: Record
    began: float
    done: float = math.inf


def after(rod: Record, move: Record) -> Record:
    return {"era": rod["era"], "n": rod["n"] + 1, "sum": (rod["sum"] * 31 + move["word"] + move["id"]) % MODULUS}


def judge_key(key: int, moves: list[Record], edit: Edit | None, sent_at: dict[int, float]) -> Iterator[str]:
    rod, is_edited = NEW_ROD, False
    for move in moves:
        if edit and not is_edited and move["read_at"] > edit.began and move["rod"] == after(edit.rod, move):
            is_edited = True
        elif move["rod"] != after(rod, move):
            yield f"{'edit' if edit else 'state'}: key {key} went from {rod} to {move}, with {edit}"
            return
        if edit and not is_edited and sent_at.get(move["id"], 0) > edit.done:
            yield f"edit: {edit} of key {key} was done before {move} was sent"
            return
        rod = move["rod"]


class KafkaAbacus(KafkaLoad):
    """The streams repeat the history bit by bit, amid new beads. The files lack a tenth of it, which must count."""

    OUTPUTS, BUSY_OUTPUTS = ("moves", "failed"), ("moves",)  # type: ignore[assignment]

    def prepare(self) -> None:
        self.edits: dict[int, Edit] = {}
        self.backfilled: list[Record] = []
        self.repeats: dict[str, list[Record]] = {side: [] for side in self.INPUTS}
        self.slow_beads = dict.fromkeys(self.INPUTS, 0)

    def batches(self, side: str) -> Iterator[list[tuple[int, str, bytes]]]:
        draw, ids = random.Random(f"{self.seed}{side}"), itertools.count(HISTORY_ROWS + (side == "right"), 2)
        while self.sending:
            time.sleep(0.05)
            slow, self.slow_beads[side] = self.slow_beads[side], 0
            pads = ["x" * 3000] * slow + [""] * round(self.rate * min(self.factor, 3) / 40 * (not self.is_idle))
            beads = [self.repeats[side].pop(0) for _ in self.repeats[side][:2]]
            for pad in pads:
                key, identity, now = int(KEYS * draw.random() ** 2), next(ids), time.time()
                fails = draw.random() < 0.01
                beads.append({"id": identity, "key": key, "at_us": int(now * 1e6), "fails": fails, "pad": pad})
                self.sent_at[identity] = now
            if beads:
                yield [(it["key"] % self.first_partitions, str(it["key"]), json.dumps(it).encode()) for it in beads]

    def finish_sending(self) -> list[bytes]:
        """The inputs that the backfill has not counted."""
        counted = {it["id"] for it in self.backfilled}
        everything = super().finish_sending()
        inputs = [it for it in everything if json.loads(it)["id"] not in counted]
        self.remarks.append(f"the streams repeated {len(everything) - len(inputs)} backfilled rows")
        return inputs

    def is_complete(self, inputs: list[bytes]) -> bool:
        return bool(self.count("moves") + self.count("failed") >= len(inputs))

    def moves(self) -> list[Record]:
        return [json.loads(value) | {"read_at": at} for seen in self.seen["moves"].values() for _, value, at in seen]

    def judge_output(self, inputs: list[bytes], _calls: object, _test_the_checker: bool) -> Iterator[str]:
        moves, by_key = self.moves(), defaultdict(list)
        due = Counter((it["id"], it["key"], it["fails"]) for it in map(json.loads, inputs))
        letters = [json.loads(it)["record"] for it in self.output()["failed"]]
        effects = Counter((it["id"], it["key"], "rod" not in it) for it in moves + letters)
        for name, odd in ("missing", due - effects), ("wrong", effects - due):
            if odd:
                yield f"{name} inputs: {odd.total()}, such as {list(odd)[:3]}"
        for move in sorted(self.backfilled, key=lambda it: it["rod"]["n"]) + moves:
            by_key[move["key"]].append({"read_at": 0} | move)
        for key, own in by_key.items():
            yield from judge_key(key, own, self.edits.get(key), self.sent_at)
