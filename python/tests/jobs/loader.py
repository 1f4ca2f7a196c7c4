"""A job that does not finish loading its history, and so reads nothing live, until the file `answer` exists."""

import asyncio
from pathlib import Path

import tarn


def may_answer() -> bool:
    return Path("answer").exists()


async def answer(number: int) -> int:
    while True:
        if may_answer():
            return number
        await asyncio.sleep(0.05)


job = tarn.Job("loader")
history = job.source("history", int).load_first().key_by(str)
history.lookup(answer, ask=lambda it: it, finish=lambda it, _: it, timeout=600).sink("loaded")
job.source("live", int, start="latest").sink("out")
job.main()
