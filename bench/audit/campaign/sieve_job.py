"""Sieve in Python. Its records are those of `../src/bin/sieve.rs`, so the same checker judges it."""

import argparse

import tarn

MODULUS = 1 << 50


class Grain(tarn.Record):
    id: int
    key: int
    fails_at: str
    pad_bytes: int


class Numbered(tarn.Record):
    grain: Grain
    n: int
    word: int
    chain: int
    tally: dict[int, int]


class Weighed(tarn.Record):
    numbered: Numbered
    found: int | None
    m: int
    sum: int
    pad: str


class Chain(tarn.State):
    length: int = 0
    sum: int = 0
    tally: dict[int, int] = {}


def tie(chain: Chain, matter: int) -> None:
    chain.length, chain.sum = chain.length + 1, (chain.sum * 31 + matter) % MODULUS


def number(grain: Grain, chain: Chain, cx: tarn.Context) -> Numbered:
    word = cx.random.getrandbits(40)
    tie(chain, word + grain.id)
    chain.tally[word % 4] = chain.tally.get(word % 4, 0) + 1
    return Numbered(grain, chain.length, word, chain.sum, dict(chain.tally))


def let_through(stage: str, numbered: Numbered) -> Numbered:
    if numbered.grain.fails_at == stage:
        raise ValueError("it asked to fail here")
    return numbered


def count(numbered: Numbered, chain: Chain) -> Numbered:
    chain.length += 1
    return let_through("count", numbered)


def sift(numbered: Numbered) -> Numbered:
    return let_through("sift", numbered)


def join(numbered: Numbered, found: int | None) -> tuple[Numbered, int | None]:
    return numbered, found


def weigh(joined: tuple[Numbered, int | None], chain: Chain) -> Weighed:
    numbered, found = joined
    tie(chain, numbered.chain)
    return Weighed(numbered, found, chain.length, chain.sum, "x" * numbered.grain.pad_bytes)


def sieve(arguments: argparse.Namespace) -> tarn.Job:
    prefix = arguments.prefix
    job = tarn.Job(prefix + "sieve", dead_letters=prefix + "failed")
    left, right = (job.source(prefix + side, Grain, name=f"read-{side}").key_by("key") for side in ("left", "right"))
    table = job.source(prefix + "table", tarn.Changelog(tarn.KafkaKey(int), int), name="read-table")
    sifted = left.union(right).process(number).key_by(lambda it: it.word % 101).process(count).map(sift)
    ordered = sifted.key_by(lambda it: it.grain.key).reorder("n", first=1, name="sort")
    ordered.join_table(table, join).process(weigh).sink(prefix + "kept")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", default="")
    tarn.main(sieve, parser)
