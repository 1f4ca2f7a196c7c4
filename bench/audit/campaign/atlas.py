"""Clients for the job Atlas, whose model is replaced and whose table loses its tombstones."""

import hashlib
import itertools
import json
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from load import KafkaLoad
from sieve import COMPACTED

KEYS, MODULUS = 300, 1 << 50


def value_in(era: int, key: int) -> int | None:
    return None if (era + key) % 3 == 0 else era * KEYS + key


def version_of(weight: int) -> str:
    return hashlib.sha256(b"%d" % weight).hexdigest()[:12]


def judge_key(answers: list[dict[str, Any]], last_era: int) -> Iterator[str]:
    total, last_ids = 0, [-1, -1]
    for it in answers:
        query = it["query"]
        if query["id"] <= last_ids[query["id"] % 2]:
            yield f"order: {it} came after input {last_ids[query['id'] % 2]}"
        if it["sum"] != (total * 31 + query["id"] * it["weight"] + (it["found"] or 0)) % MODULUS:
            yield f"state: {it} does not follow from {total}"
        if it["version"] != version_of(it["weight"]):
            yield f"model: {it} names another version than it used"
        if it["weight"] < query["weight"]:
            yield f"model: {it} used one that had been replaced before it was sent"
        if it["found"] not in [value_in(era, query["key"]) for era in range(query["era"], last_era + 1)]:
            yield f"reload: {it} met a row that had been changed or deleted before the job started"
        total, last_ids[query["id"] % 2] = it["sum"], query["id"]


def compare(inputs: list[bytes], answers: list[dict[str, Any]], last_era: int) -> Iterator[str]:
    by_key = defaultdict(list)
    for it in answers:
        by_key[it["query"]["key"]].append(it)
    for own in by_key.values():
        yield from judge_key(own, last_era)
    sent, seen = Counter(inputs), Counter(json.dumps(it["query"]).encode() for it in answers)
    for name, odd in ("missing", sent - seen), ("wrong", seen - sent):
        if odd:
            yield f"{name} inputs: {odd.total()}, such as {list(odd)[:3]}"


class KafkaAtlas(KafkaLoad):
    """Each query says which weight had last been set, and which era of the table had last been written."""

    OUTPUTS = BUSY_OUTPUTS = ("answers",)  # type: ignore[assignment]
    TABLES = ("table",)  # type: ignore[assignment]
    TOPICS = {"table": COMPACTED | {"delete.retention.ms": "2000"}}

    def prepare(self) -> None:
        self.era, self.weight = 0, 1
        self.write_era()

    def write_era(self) -> None:
        values = {key: value_in(self.era + 1, key) for key in range(KEYS)}
        self.write("table", [(key % self.first_partitions, str(key), it and str(it)) for key, it in values.items()])
        self.era += 1

    def has_no_tombstones(self) -> bool:
        """Kafka compacts no partition's last segment, so this also writes to each a key that no query has."""
        self.write("table", [(it, str(KEYS + it), "0") for it in range(self.first_partitions)])
        return all(value for values in self.read("table").values() for _, value in values)

    def batches(self, side: str) -> Iterator[list[tuple[int, str, bytes]]]:
        draw, ids = random.Random(f"{self.seed}{side}"), itertools.count(int(side == "right"), 2)
        while self.sending:
            time.sleep(0.05)
            count = round(self.rate * min(self.factor, 4) / 40 * (not self.is_idle))
            keys = [int(KEYS * draw.random() ** 2) for _ in range(count)]
            queries = [{"id": next(ids), "key": key, "era": self.era, "weight": self.weight} for key in keys]
            if queries:
                yield [(it["key"] % self.first_partitions, str(it["key"]), json.dumps(it).encode()) for it in queries]

    def is_complete(self, inputs: list[bytes]) -> bool:
        return bool(self.count("answers") >= len(inputs))

    def judge_output(self, inputs: list[bytes], _calls: object, test_the_checker: bool) -> Iterator[str]:
        answers = [json.loads(it) for it in self.output()["answers"]]
        breaches = list(compare(inputs, answers, self.era))
        yield from breaches
        if test_the_checker and not breaches:
            *others, last = answers
            query, found = last["query"], last["found"] or 0
            earlier_found = value_in(query["era"] - 1, query["key"])
            # Each of these two has the sum that the job would have given.
            stale_row = {"found": earlier_found, "sum": (last["sum"] - found + (earlier_found or 0)) % MODULUS}
            stale_sum = (last["sum"] - query["id"] * last["weight"]) % MODULUS
            spoiled = {
                "a lost answer": others,
                "a repeated answer": [*answers, last],
                "the reverse order": answers[::-1],
                "another version": [*others, last | {"version": version_of(0)}],
                "a model that had been replaced": [
                    *others,
                    last | {"weight": 0, "version": version_of(0), "sum": stale_sum},
                ],
                "a row of the era before": [*others, last | stale_row],
            }
            self.spoiled = len(spoiled)
            yield from (
                f"checker: it misses {name}" for name, it in spoiled.items() if not any(compare(inputs, it, self.era))
            )
