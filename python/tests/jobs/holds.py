"""Holds each card until its timer fires, and tells for how long a hold had been over when a slow record still found it."""

import asyncio
import os
import time
from pathlib import Path

import tarn

CARDS = 200
HOLD_S = 2


class Hold(tarn.State):
    until: float = 0.0


async def check(number: int) -> int:
    Path("asked").touch()
    await asyncio.sleep(HOLD_S + 2)
    return number


def card_of(number: int) -> int:
    return number % CARDS


def hold(number: int, state: Hold, cx: tarn.Context) -> float:
    if number >= CARDS:
        return state.until and time.time() - state.until
    state.until = time.time() + HOLD_S
    cx.set_timer(HOLD_S)
    return 0.0


def release(state: Hold) -> None:
    state.until = 0.0


def remind(number: int, _: None, cx: tarn.Context) -> int:
    cx.set_timer(HOLD_S)
    return number


job = tarn.Job("holds")
numbers = job.source("in", int).key_by(card_of)
if os.environ.get("SHAPE") == "timer-first":
    # Such a timer could make another call, so an answer fires no timers but those of its own key.
    numbers = numbers.process(remind, on_timer=lambda _: None)
checked = numbers.lookup(check, ask=lambda it: it if it >= CARDS else None, finish=lambda it, _: it)
if os.environ.get("SHAPE") == "frame":
    checked = checked.key_by(card_of)
checked.process(hold, on_timer=release).sink("out")

if __name__ == "__main__":
    job.main()
