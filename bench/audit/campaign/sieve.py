"""Clients for the job Sieve: compacted input, dead letters before a reorder, refused output, and numbers as keys."""

import itertools
import json
import random
import re
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from load import KafkaLoad
from world import background

KEYS, MODULUS, LIMIT_BYTES = 1000, 1 << 50, 50_000
COMPACTED = {"cleanup.policy": "compact", "segment.ms": "1000", "min.cleanable.dirty.ratio": "0"}
Record = dict[str, Any]


def table_value(key: int) -> int | None:
    return None if key % 10 == 9 else 1000 + key


def java_partition(key: bytes, partitions: int) -> int:
    """Kafka's murmur2, for a key of whole words."""
    factor, mask = 0x5BD1E995, 0xFFFFFFFF
    state = 0x9747B28C ^ len(key)
    for (word,) in struct.iter_unpack("<I", key):
        word = word * factor & mask
        state = (state * factor ^ (word ^ word >> 24) * factor) & mask
    state = (state ^ state >> 13) * factor & mask
    return ((state ^ state >> 15) & 0x7FFFFFFF) % partitions


def judge_numbers(key: int, records: list[Record]) -> Iterator[str]:
    """A key's records, kept or not, are one chain, in the order of each input."""
    chain, last_ids = 0, [-1, -1]
    tally: Counter[str] = Counter()
    for n, it in enumerate(sorted(records, key=lambda it: it["n"]), 1):
        identity = it["grain"]["id"]
        chain = (chain * 31 + it["word"] + identity) % MODULUS
        tally[str(it["word"] % 4)] += 1
        if (it["n"], it["chain"], it["tally"]) != (n, chain, tally):
            yield f"state: key {key} has {it} in place {n}"
            return
        if identity <= last_ids[identity % 2]:
            yield f"order: key {key} took input {identity} after {last_ids[identity % 2]}"
        last_ids[identity % 2] = identity


def judge_weights(key: int, records: list[Record]) -> Iterator[str]:
    """What passed the reorder did so in order, and met the table's newest entry."""
    total, n = 0, 0
    for m, it in enumerate(sorted(records, key=lambda it: it["m"]), 1):
        total = (total * 31 + it["numbered"]["chain"]) % MODULUS
        if (it["m"], it["sum"]) != (m, total) or it["numbered"]["n"] <= n:
            yield f"order: key {key} has {it | {'pad': ''}} in place {m}, after number {n}"
            return
        if it["found"] != table_value(key) or it["pad"] != "x" * it["numbered"]["grain"]["pad_bytes"]:
            yield f"wrong row: key {key} found {it['found']} in the table, and has {len(it['pad'])} bytes of pad"
        n = it["numbered"]["n"]


def compare(sent: list[bytes], retained: list[bytes], kept: list[bytes], failed: list[bytes]) -> Iterator[str]:
    """Compaction may remove an input before it is read, so only those in `retained` must have an effect."""
    numbered: dict[int, list[Record]] = defaultdict(list)
    weighed: dict[int, list[Record]] = defaultdict(list)
    junk: Counter[bytes] = Counter()
    for row in map(json.loads, kept):
        grain = row["numbered"]["grain"]
        if weighed[grain["key"]] and weighed[grain["key"]][-1]["m"] >= row["m"]:
            yield f"order: key {grain['key']} has message {row['m']} too late, or twice"
        weighed[grain["key"]].append(row)
    for letter in map(json.loads, failed):
        record, stage = letter["record"], letter["stage"]
        if stage == "read-left":
            junk[record["value"].encode()] += 1
        elif stage == "weigh" and len(json.dumps(record, separators=(",", ":"))) > LIMIT_BYTES - 100:
            weighed[record["numbered"]["grain"]["key"]].append(record)
        elif stage == record.get("grain", {}).get("fails_at"):
            numbered[record["grain"]["key"]].append(record)
        else:
            yield f"wrong letter: {letter!r:.300}"
    for key, rows in weighed.items():
        yield from judge_weights(key, rows)
        yield from (f"wrong row: {it['numbered']} passed" for it in rows if it["numbered"]["grain"]["fails_at"])
        numbered[key] += [it["numbered"] for it in rows]
    for key, records in numbered.items():
        yield from judge_numbers(key, records)
    effects = junk + Counter(json.dumps(it["grain"]).encode() for records in numbered.values() for it in records)
    for name, odd in ("missing", Counter(retained) - effects), ("wrong", effects - Counter(sent)):
        if odd:
            yield f"{name} inputs: {odd.total()}, such as {list(odd)[:3]}"


class KafkaSieve(KafkaLoad):
    """The right input and the table are compacted every second or so. Even seeds send undecodable messages too."""

    OUTPUTS, BUSY_OUTPUTS, TABLES = ("kept", "failed"), ("kept",), ("table",)  # type: ignore[assignment]
    TOPICS = {"right": COMPACTED, "table": COMPACTED, "kept": {"max.message.bytes": str(LIMIT_BYTES)}}

    def prepare(self) -> None:
        """Each key has an older value in every other partition. The newest is written again and again."""
        self.sent: list[bytes] = []
        self.due: set[bytes] = set()
        producer, began_ms = self.producer("table", **{"message.timeout.ms": 0}), int(time.time() * 1000)

        def put(key: int, value: int | None, partition: int, at_ms: int) -> None:
            text = None if value is None else str(value)
            partition %= self.first_partitions
            producer.produce(self.prefix + "table", text, struct.pack(">q", key), partition, timestamp=at_ms)

        def rewrite() -> None:
            for key in itertools.takewhile(lambda _: self.sending, itertools.cycle(range(KEYS))):
                put(key, table_value(key), key, int(time.time() * 1000))
                producer.poll(0)
                time.sleep(0.01)

        for key, age in itertools.product(range(KEYS), range(self.first_partitions)):
            put(key, age or table_value(key), key + age, began_ms - age)
        producer.flush(120)
        background(rewrite)

    def batches(self, side: str) -> Iterator[list[tuple[int, str, bytes]]]:
        draw, ids = random.Random(f"{self.seed}{side}"), itertools.count(int(side == "right"), 2)
        while self.sending:
            time.sleep(0.05)
            batch = []
            for _ in range(round(self.rate * min(self.factor, 2) / 40 * (not self.is_idle))):
                key, luck, identity = int(KEYS * draw.random() ** 3), draw.random(), next(ids)
                fails_at = "sift" if luck < 0.01 else "count" if luck < 0.02 and key % 4 == 1 else ""
                pad_bytes = LIMIT_BYTES - draw.randrange(500) if luck > 0.9995 else 0
                value = json.dumps({"id": identity, "key": key, "fails_at": fails_at, "pad_bytes": pad_bytes})
                # Compaction spares a message whose key is its own.
                name = f"{key}" if identity % 8 > 1 else f"{key}-{identity}"
                batch.append((key % self.first_partitions, name, value.encode()))
            if batch and side == "left" and self.seed % 2 == 0 and draw.random() < 0.02:
                batch.append((0, "junk", b"not JSON %d" % next(ids)))
            self.sent += [value for _, _, value in batch]
            if batch:
                yield batch

    def finish_sending(self) -> list[bytes]:
        """All that was acknowledged on the left, and all that compaction has spared on the right."""
        self.sending = False
        for sender in self.senders:
            sender.join(150)
        retained = {value for values in self.read("right").values() for _, value in values}
        is_left = re.compile(rb'not|\{"id": \d*[02468],').match
        inputs = [*retained, *filter(is_left, self.acknowledged)]
        self.remarks.append(f"compaction removed {len(self.acknowledged) - len(inputs)} inputs")
        self.due = set(re.findall(rb'(?:"id": |not JSON )(\d+)', b"".join(inputs)))
        return inputs

    def is_complete(self, _inputs: list[bytes]) -> bool:
        for stream in self.OUTPUTS:
            for partition, seen in list(self.seen[stream].items()):
                fresh = [value for _, value, _ in seen[self.matched[stream, partition] :]]
                self.matched[stream, partition] += len(fresh)
                self.due.difference_update(re.findall(rb'(?:"id":|not JSON )(\d+)', b"".join(fresh)))
        return not self.due

    def judge_envelopes(self) -> Iterator[str]:
        """A key is what Java's serializer writes, in the partition that its producer chooses. Headers are text."""
        consumer, partitions = self.consumer("kept", self.isolation)
        for message in (it for it in consumer.consume(min(50_000, self.count("kept")), 10) if not it.error()):
            key = struct.pack(">q", json.loads(message.value())["numbered"]["grain"]["key"])
            if (message.key(), message.partition()) != (key, java_partition(key, len(partitions))):
                yield f"wrong key: {message.key()} in partition {message.partition()}, for {key!r}"
            yield from (f"wrong header: {it}" for it in message.headers() or [] if not it[1].isascii())
        consumer.close()

    def judge_output(self, inputs: list[bytes], _calls: object, test_the_checker: bool) -> Iterator[str]:
        kept, failed = self.output().values()
        breaches = [*compare(self.sent, inputs, kept, failed), *self.judge_envelopes()]
        yield from breaches
        stages = Counter(json.loads(it)["stage"] for it in failed)
        self.remarks.append(f"dead letters by stage: {dict(stages)}")
        if test_the_checker and not breaches and len(inputs) < 200_000:

            def changed(old: bytes, new: bytes) -> list[bytes]:
                return b"\n".join(kept).replace(old, new, 1).split(b"\n")

            spoiled = {
                "a lost message": (kept[1:], failed),
                "a repeated message": (kept + kept[-1:], failed),
                "the reverse order": (kept[::-1], failed),
                "a lost letter": (kept, failed[1:]),
                "a repeated letter": (kept, failed + failed[-1:]),
                "another random word": (changed(b'"word":', b'"word":1'), failed),
                "another table entry": (changed(b'"found":1', b'"found":2'), failed),
            }
            self.spoiled = len(spoiled)
            for name, output in spoiled.items():
                if not any(compare(self.sent, inputs, *output)):
                    yield f"checker: it misses {name}"
