"""Clients for the job Motley. Each row echoes up to four inputs, which must be as they were sent, to the last bit."""

import json
import random
import struct
import time
from collections import Counter

from load import EmbeddedLoad, KafkaLoad
from tide import grouped

TEXTS = ["", "a", "é", "e\u0301", "\0", "☃\U0001f600", '"\\\n', "z" * 300]
KEYS, TAGS = TEXTS + [f"key-{index}" for index in range(24)], TEXTS[:5]
REALS = [0.0, -0.0, 5e-324, 1.7976931348623157e308, 0.1 + 0.2, 2.0**63, 1e23]


def item(draw, key, side, seq):
    some = lambda items: draw.sample(items, draw.randrange(min(len(items), 5) + 1))
    real = lambda: draw.choice([draw.choice(REALS), draw.random(), struct.unpack("<d", struct.pack("<Q", draw.getrandbits(62)))[0]])
    def tree(depth):
        inner = [lambda: {"Pair": [tree(depth - 1), tree(depth - 1)]}, lambda: {"Named": {"branches": {it: tree(depth - 1) for it in some(TAGS)}}}]
        return draw.choice([lambda: "Bare", lambda: {"Leaf": draw.choice([None, *TAGS])}] + inner * (depth > 0))()
    loose = {f"more{it}": draw.getrandbits(64) for it in some(TAGS)} | draw.choice([{}, {"note": draw.choice(TEXTS)}])
    loose["tagged"] = draw.choice([{"kind": "Empty"}, {"kind": "Full", "tags": some(TAGS), "weights": {it: real() for it in some(TAGS)}}])
    loose["untagged"] = some([-(2**63), 1, 1.0, real(), "1", {it: draw.random() < 0.5 for it in some(TAGS)}])
    nested = {name: {str(it): some([0, 1, 255, 256, 2**64 - 1]) for it in some([-(2**63), -1, 10])} for name in some(TAGS[:3])}
    wide = [draw.getrandbits(128) - 2**127, draw.getrandbits(128)]
    return dict(key=key, side=side, seq=seq, tags=some(TAGS), nested=nested, reals=[real() for _ in range(3)], wide=wide,
                letter=draw.choice("\0é\U0010ffff"), tree=tree(2), loose=loose)


def canonical(value):
    """As text, which tells 1 from 1.0 and 0.0 from -0.0. The order of a set or a map does not count."""
    if value is None:
        return None
    nested = {name: {number: sorted(it) for number, it in inner.items()} for name, inner in value["nested"].items()}
    tagged = {name: sorted(it) if name == "tags" else it for name, it in value["loose"]["tagged"].items()}
    return json.dumps(value | dict(tags=sorted(value["tags"]), nested=nested, loose=value["loose"] | dict(tagged=tagged)), sort_keys=True)


def compare(inputs, values):
    rows, tags = [json.loads(it) for it in values], lambda item: tuple(sorted(item["tags"]))
    lanes = lambda items: {lane: list(map(canonical, own)) for lane, own in grouped(items, lambda it: (it["key"], it["side"])).items()}
    echoes = sorted((it["echo"] for it in rows), key=lambda it: it["n"])
    sent, seen = lanes(map(json.loads, inputs)), lanes(it["item"] for it in echoes)
    for lane in (it for it in sent.keys() | seen.keys() if sent.get(it) != seen.get(it)):
        odd = [pair for pair in zip(sent.get(lane, []), seen.get(lane, [])) if pair[0] != pair[1]]
        yield f"inputs: {lane!r:.50} differs; {len(sent.get(lane, []))} acknowledged, {len(seen.get(lane, []))} read; {odd[:1]}"
    for key, own in grouped(echoes, lambda it: it["item"]["key"]).items():
        before, alike = None, {}
        for n, echo in enumerate(own, 1):
            if (echo["n"], canonical(echo["before"]), canonical(echo["alike"])) != (n, before, alike.get(tags(echo["item"]))):
                yield f"state: {key!r:.40} had other state at {n}"
            before = alike[tags(echo["item"])] = canonical(echo["item"])
    for key, own in grouped(rows, lambda it: tags(it["echo"]["item"])).items():
        earlier, tally = None, Counter()
        for m, row in enumerate(own, 1):
            tally[row["echo"]["item"]["key"]] += 1
            if (row["m"], row["tally"], canonical(row["earlier"])) != (m, tally, earlier):
                yield f"wrong row: {key} has {row['m']} in place {m}, or other state"
            earlier = canonical(row["echo"]["item"])


class Motley:
    OUTPUTS = BUSY_OUTPUTS = ("rows",)

    def batches(self, side):
        draw, counts = random.Random(f"{self.seed}{side}"), Counter()
        while self.sending:
            time.sleep(0.05)
            batch = []
            for _ in range(round(self.rate * min(self.factor, 3) / 40 * (not self.is_idle))):
                counts[key := draw.choice(KEYS)] += 1
                batch.append((KEYS.index(key) % self.first_partitions, key, json.dumps(item(draw, key, side, counts[key])).encode()))
            if batch:
                yield batch

    def is_complete(self, inputs):
        return self.count("rows") >= len(inputs)

    def judge_output(self, inputs, _calls, test_the_checker):
        rows = self.output()["rows"]
        yield from (breaches := list(compare(inputs, rows)))
        if test_the_checker and not breaches:
            changed = lambda old, new: b"\n".join(rows).replace(old, new, 1).split(b"\n")
            spoiled = {"a lost row": rows[1:], "a repeated row": rows + rows[-1:], "the reverse order": rows[::-1],
                       "a zero without its sign": changed(b"-0.0,", b"0.0,"), "another tag": changed(b'"tags":["a"', b'"tags":["b"')}
            self.spoiled = len(spoiled)
            yield from (f"checker: it misses {name}" for name, it in spoiled.items() if not any(compare(inputs, it)))


class KafkaMotley(Motley, KafkaLoad):
    pass


class EmbeddedMotley(Motley, EmbeddedLoad):
    pass
