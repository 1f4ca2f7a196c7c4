"""Loom in Python, for `--set python=true`. Its records are those of `../src/records.rs`, so the same checker judges it."""

import argparse
import asyncio
import struct
from datetime import timedelta

import tarn

WORD = 2**64


class Thread(tarn.Record):
    key: str
    side: str
    seq: int
    pad: str


class Knot(tarn.Record):
    lane: str
    n: int
    at_us: int
    draw: int
    sum: int


class Link(tarn.Record):
    knot: Knot
    thread: Thread | None
    stamp: int


class Branch(tarn.Record):
    knot: Knot
    link: Knot
    answer: int | None
    call: str | None


class Cloth(tarn.Record):
    knot: Knot
    branches: list[Branch]


class Chain(tarn.State):
    length: int = 0
    sum: int = 0


class Padded(Chain):
    pad: str = ""


WAITING = tarn.MapState("waiting")


def tie(chain, matter, cx):
    at_us, draw = cx.now_us(), cx.random.getrandbits(64)
    chain.length, chain.sum = chain.length + 1, (chain.sum * 31 + matter + at_us + draw) % WORD
    return Knot(cx.key, chain.length, at_us, draw, chain.sum)


def stamp(thread, cx):
    return thread, cx.random.getrandbits(64)


def spin(stamped, chain: Chain, cx) -> Link:
    knot = tie(chain, stamped[1], cx)
    if knot.draw % 8 == 0:
        cx.set_timer(timedelta(milliseconds=knot.draw % 1500))
    return Link(knot, *stamped)


def ring(chain: Chain, cx) -> Link:
    return Link(tie(chain, 0, cx), None, 0)


def asked(answered, chain: Chain, cx) -> Branch:
    link, (answer, call) = answered
    return Branch(tie(chain, link.sum + (answer or 0), cx), link, answer, call)


def plain(link, chain: Padded, cx) -> Branch:
    answer, chain.pad = len(chain.pad), link.thread.pad if link.thread else ""
    return Branch(tie(chain, link.knot.sum + answer, cx), link.knot, answer, None)


def pair(branch, _: None):
    if (first := WAITING.pop(branch.link.n, None)) is not None:
        return first, branch
    WAITING[branch.link.n] = branch


def weave(branches, chain: Chain, cx) -> Cloth:
    return Cloth(tie(chain, branches[0].knot.sum - branches[1].knot.sum, cx), list(branches))


def lane_of_input(stamped) -> str:
    return stamped[0].key


def loom(arguments):
    named = lambda name: arguments.prefix + name
    job = tarn.Job(named("loom"))

    async def oracle(request, call):
        reader, writer = await asyncio.open_connection(*arguments.oracle.split(":"))
        try:
            writer.write(f"{request} {call}\n".encode())
            (word,) = struct.unpack("<Q", await reader.readexactly(8))
            if word == 409:
                raise ConnectionError("the oracle is at work on an earlier attempt")
            return word, call
        finally:
            writer.close()

    def source(side):
        threads, rejects = job.source_with_rejects(named(side), Thread, name=f"read-{side}")
        rejects.sink(named("rejects"), tarn.WithMetadata(tarn.Raw()))
        return threads.map(stamp, name=f"stamp-{side}")

    links = source("left").key_by(lane_of_input).union(source("right").parallelism(1).key_by(lane_of_input)).process(spin, on_timer=ring)
    links.sink(named("links"))
    knots = links.map(lambda link: link.knot, name="strip").key_by(lambda link: f"asked-{link.draw % 211}").parallelism(5)
    finish = lambda link, outcome: (link, (None, None) if isinstance(outcome, tarn.Unanswered) else outcome)
    one = knots.lookup(oracle, ask=lambda link: link.sum if link.draw % 16 == 1 else None, finish=finish, id=lambda link: link.sum, name="ask", timeout=0.2).process(asked)
    other = links.key_by(lambda link: f"plain-{link.knot.draw % 4999}").parallelism(2).process(plain)
    one.sink(named("branches"))
    other.sink(named("branches"))
    by_link = lambda branch: branch.link.lane
    pairs = one.key_by(by_link).union(other.key_by(by_link)).process(pair)
    pairs.reorder(lambda branches: branches[0].link.n, first=1, name="sort").process(weave).sink(named("cloth"))
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oracle", default="127.0.0.1:1")
    parser.add_argument("--prefix", default="")
    tarn.main(loom, parser)
