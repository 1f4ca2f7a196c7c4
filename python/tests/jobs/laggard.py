"""A job whose lookups have no answer, and whose one stage is slow, until there is a file called `hurry`."""

import asyncio
import time
from pathlib import Path

import tarn

HURRY = Path("hurry")


async def answer(number: int, _: object) -> int:
    while not HURRY.exists():
        await asyncio.sleep(0.05)
    return number


def dawdle(number: int) -> int:
    if not HURRY.exists():
        time.sleep(0.005)
    return number


job = tarn.Job("laggard")
questions = job.source("questions", int).key_by(lambda it: it)
questions.lookup(answer, ask=lambda it: it, finish=lambda it, _: it, timeout=600).sink("answers")
job.source("work", int).key_by(lambda it: it).map(dawdle).sink("done")
job.main()
