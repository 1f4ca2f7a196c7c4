#!/usr/bin/env python3
"""Kestrel scores card payments through twelve stages, from an acknowledged payment to a committed verdict.

This is `examples/kestrel` in Python. Each stage folds its choices (clock readings, random words, answers, arrival order,
timers) into state that later verdicts expose, so a checker can see from outside a recovery that differs in one choice.
"""

import argparse
import asyncio
import contextlib
import itertools
import re
import struct
from datetime import timedelta
from functools import partial

import msgspec
import tarn

WORD = (1 << 64) - 1
PAYMENT, PAIR, VERDICT = struct.Struct("<6Q48s"), struct.Struct("<2Q"), struct.Struct("<25Q")
MEMO, ONE_WORD = struct.Struct("<6Q"), struct.Struct("<Q")
BURST_LENGTH = timedelta(seconds=1)


def fold(chain: int, *words: int) -> int:
    """The hash that Kestrel's chains are made of."""
    for word in words:
        z = (((chain << 23 | chain >> 41) ^ word) + 0x9E3779B97F4A7C15) & WORD
        z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & WORD
        z = (z ^ z >> 27) * 0x94D049BB133111EB & WORD
        chain = z ^ z >> 31
    return chain


class Payment(tarn.Record):
    """It gathers facts at its card, its merchant and its terminal in turn, and ends as a verdict."""

    id: int
    card: int
    merchant: int
    terminal: int
    amount: int
    sent_us: int
    memo: bytes
    t_in: int = 0
    card_n: int = 0
    evicted: int = 0
    draw: int = 0
    risk: int = 0
    card_chain: int = 0
    flag_n: int = 0
    flag_chain: int = 0
    merchant_n: int = 0
    t_merchant: int = 0
    merchant_chain: int = 0
    terminal_n: int = 0
    burst: int = 0
    terminal_chain: int = 0
    jitter: int = 0
    total: int = 0
    score: int = 0
    decision: int = 0
    verdict_chain: int = 0


class Flag(tarn.Record):
    """A report against a merchant."""

    id: int
    merchant: int


class Payments(tarn.Format[Payment]):
    """Every field is a little-endian word of 64 bits. It reads payments, and writes verdicts."""

    record_type = Payment

    def decode(self, payload: bytes) -> Payment:
        payment = Payment(*PAYMENT.unpack(payload))
        if payment.amount == 0:
            raise ValueError("its amount is 0")
        return payment

    def encode(self, record: Payment) -> bytes:
        fields = msgspec.structs.astuple(record)
        return VERDICT.pack(*fields[:6], *fields[7:])


class Flags(tarn.Format[Flag]):
    record_type = Flag

    def decode(self, payload: bytes) -> Flag:
        return Flag(*PAIR.unpack(payload))


class Card(tarn.State):
    n: int = 0
    profile: bytes = b""


class Tally(tarn.State):
    """A count, and a hash of all that it has counted."""

    n: int = 0
    chain: int = 0


class Terminal(Tally):
    burst: int = 0


class Account(tarn.State):
    total: int = 0
    chain: int = 0


def stamp(payment: Payment, cx: tarn.Context) -> Payment:
    payment.t_in = cx.now_us()
    return payment


def velocity(payment: Payment, card: Card, *, profile_words: int) -> Payment:
    """Counts the payment, and puts it in the card's profile in place of the oldest."""
    profile = card.profile or b"".join(ONE_WORD.pack(fold(payment.card, index)) for index in range(profile_words))
    oldest = card.n % profile_words * 8
    card.profile = profile[:oldest] + ONE_WORD.pack(fold(payment.id, payment.amount)) + profile[oldest + 8 :]
    card.n += 1
    payment.card_n, payment.evicted = card.n, ONE_WORD.unpack_from(profile, oldest)[0]
    return payment


def sample(payment: Payment, cx: tarn.Context) -> Payment:
    payment.draw = cx.random.getrandbits(64)
    return payment


def note_risk(payment: Payment, outcome: int | tarn.Unanswered) -> Payment:
    payment.risk = 0 if outcome is tarn.NOT_ASKED else 1 if outcome is tarn.TIMED_OUT else outcome
    return payment


def history(payment: Payment, card: Tally) -> Payment:
    card.chain = fold(card.chain, payment.id, payment.t_in, payment.draw, payment.risk, payment.evicted)
    payment.card_chain = card.chain
    return payment


def merge(arrival: Payment | Flag, flags: Tally) -> Payment | None:
    """A payment learns of the flags that reached its merchant before it did."""
    if isinstance(arrival, Flag):
        flags.n, flags.chain = flags.n + 1, fold(flags.chain, arrival.id)
        return None
    arrival.flag_n, arrival.flag_chain = flags.n, flags.chain
    return arrival


def merchant(payment: Payment, payments: Tally, cx: tarn.Context) -> Payment:
    payment.t_merchant = cx.now_us()
    payments.n += 1
    payments.chain = fold(payments.chain, payment.id, payment.card_chain, payment.flag_chain, payment.t_merchant)
    payment.merchant_n, payment.merchant_chain = payments.n, payments.chain
    return payment


def terminal(payment: Payment, state: Terminal, cx: tarn.Context) -> Payment:
    state.n += 1
    state.burst += 1
    if state.burst == 1:
        cx.set_timer(BURST_LENGTH)
    state.chain = fold(state.chain, payment.id, payment.merchant_chain, state.burst)
    payment.terminal_n, payment.burst, payment.terminal_chain = state.n, state.burst, state.chain
    return payment


def end_burst(state: Terminal) -> None:
    state.burst = 0


def score(payment: Payment, account: Account, cx: tarn.Context) -> Payment:
    payment.jitter = cx.random.getrandbits(64)
    payment.score = (
        (payment.risk >> 32) % 400 + min(payment.burst, 20) * 10 + min(payment.flag_n, 10) * 20 + payment.jitter % 200
    )
    account.total = (account.total + payment.amount) & WORD
    account.chain = fold(account.chain, payment.id, payment.terminal_chain, payment.jitter, *MEMO.unpack(payment.memo))
    payment.total, payment.verdict_chain = account.total, account.chain
    return payment


def decide(payment: Payment) -> Payment:
    payment.decision = 0 if payment.score < 500 else 1 if payment.score < 800 else 2
    return payment


class RiskService:
    """One pipelined TCP connection for each worker. A request is `tag id`, and its reply is `tag answer`.

    When the connection is lost its calls fail, and Tarn makes them again until their timeout.
    """

    CONNECT_TIMEOUT_S = 1
    RECONNECT_PAUSE_S = 0.02
    # A connection that owes replies and brings none for this long is taken for lost.
    SILENCE_MAX_S = 5

    def __init__(self, address: tuple[str, int]) -> None:
        self.address, self.tags = address, itertools.count()
        self.callers: dict[int, asyncio.Future[int]] = {}
        self.writer: asyncio.StreamWriter | None = None
        self.outgoing = bytearray()
        self.is_owed = False

    async def start(self) -> None:
        self.connecting = asyncio.create_task(self.stay_connected())

    async def ask(self, id: int) -> int:
        if self.writer is None:
            raise ConnectionError(f"no connection to the risk service at {self.address}")
        loop, tag = asyncio.get_running_loop(), next(self.tags)
        if not self.outgoing:
            # One write for all the calls that came together, since each write gives up the GIL.
            loop.call_soon(self.flush)
        self.outgoing += PAIR.pack(tag, id)
        self.callers[tag], self.is_owed = loop.create_future(), True
        try:
            return await self.callers[tag]
        finally:
            del self.callers[tag]

    def flush(self) -> None:
        if self.writer:
            self.writer.write(bytes(self.outgoing))
        self.outgoing.clear()

    async def stay_connected(self) -> None:
        while True:
            # However a connection ends, its callers hear of it, and the remedy is a new one.
            with contextlib.suppress(OSError):
                reader, self.writer = await asyncio.wait_for(
                    asyncio.open_connection(*self.address), self.CONNECT_TIMEOUT_S
                )
                with contextlib.closing(self.writer):
                    await self.read_replies(reader)
            self.writer = None
            for caller in self.callers.values():
                if not caller.done():
                    caller.set_exception(ConnectionError("lost the connection to the risk service"))
            await asyncio.sleep(self.RECONNECT_PAUSE_S)

    async def read_replies(self, reader: asyncio.StreamReader) -> None:
        incoming = b""
        while not reader.at_eof():
            was_owed = self.is_owed
            try:
                async with asyncio.timeout(self.SILENCE_MAX_S):
                    incoming += await reader.read(1 << 16)
            except TimeoutError:
                if was_owed:
                    return
                continue
            whole = len(incoming) - len(incoming) % PAIR.size
            for tag, answer in PAIR.iter_unpack(incoming[:whole]):
                if (caller := self.callers.get(tag)) and not caller.done():
                    caller.set_result(answer)
            incoming, self.is_owed = incoming[whole:], any(not caller.done() for caller in self.callers.values())


def kestrel(arguments: argparse.Namespace) -> tarn.Job:
    prefix, risk = arguments.prefix, RiskService(arguments.risk)
    job = tarn.Job(f"{prefix}kestrel", key_encoding="little-endian")
    job.on_start(risk.start)
    payments, bad_payments = job.source_with_rejects(f"{prefix}payments", Payments(), name="decode")
    flags, bad_flags = job.source_with_rejects(f"{prefix}flags", Flags(), name="decode-flags")
    bad_payments.sink(f"{prefix}rejects", tarn.WithMetadata(tarn.Raw()))
    bad_flags.sink(f"{prefix}rejects", tarn.WithMetadata(tarn.Raw()))
    (
        payments.map(stamp)
        .key_by("card")
        .process(partial(velocity, profile_words=arguments.profile_bytes // 8))
        .map(sample)
        .lookup(
            risk.ask,
            ask=lambda payment: payment.id if payment.draw % 1000 < arguments.sample_permille else None,
            finish=note_risk,
            read_only=True,
            name="lookup",
            timeout=arguments.lookup_timeout,
            concurrency=8192,
            backoff=(0.002, 0.02),
        )
        .process(history)
        .key_by("merchant")
        .union(flags.key_by("merchant"))
        .process(merge)
        .process(merchant)
        .key_by("terminal")
        .process(terminal, on_timer=end_burst)
        .key_by("card")
        .reorder("card_n", first=1, name="reorder")
        .process(score)
        .map(decide)
        .sink(f"{prefix}verdicts", Payments())
    )
    return job


def address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def duration(text: str) -> timedelta:
    """Such as `1s` or `1s 500ms`."""
    units = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600}
    if not re.fullmatch(r"(\d+(ns|us|ms|s|m|h) ?)+", text):
        raise ValueError(text)
    return timedelta(seconds=sum(int(count) * units[unit] for count, unit in re.findall(r"(\d+)([a-z]+)", text)))


def within(least: int, most: int, text: str) -> int:
    if not least <= int(text) <= most:
        raise argparse.ArgumentTypeError(f"{text} is not in {least}..={most}")
    return int(text)


PARSER = argparse.ArgumentParser(description="Scores card payments through twelve stages")
PARSER.add_argument("--risk", type=address, default="127.0.0.1:7171", help="the risk service's address")
PARSER.add_argument("--prefix", default="", help="goes in front of the names of the job and its streams")
PARSER.add_argument(
    "--profile-bytes", type=partial(within, 8, 1 << 24), default=256, help="the size of each card's profile"
)
PARSER.add_argument(
    "--sample-permille",
    type=partial(within, 0, 1000),
    default=100,
    help="how many payments in a thousand are looked up",
)
PARSER.add_argument("--lookup-timeout", type=duration, default="1s", help="how long to wait for the risk service")

if __name__ == "__main__":
    tarn.main(kestrel, PARSER, per_process=["--risk"])
