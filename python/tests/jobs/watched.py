"""A job with something for each figure of the status to tell of."""

import asyncio
import time
import uuid
from decimal import Decimal

import tarn


class Sale(tarn.Record):
    price: Decimal


class Count(tarn.State):
    sales: int = 0


def count(_: Sale, state: Count) -> int:
    state.sales += 1
    return state.sales


def dawdle(number: int) -> int:
    time.sleep(0.005)
    return number


async def ask(number: int) -> int:
    await asyncio.sleep(0.5)
    return number


job = tarn.Job("watched", dead_letters="failed")
job.source("ints", int).key_by(lambda it: it).sink("by-int")
job.source("floats", float).key_by(lambda it: it).sink("by-float")
job.source("sales", Sale).key_by("price").process(count).sink("counts")
job.source("backlog", int).key_by(lambda _: "all").map(dawdle).sink("late")
job.source("far", int).key_by(lambda _: "all").map(dawdle, name="linger").key_by(str).sink("later")
job.source("unread", int).map(dawdle, name="browse").sink("read")
questions = job.source("questions", int).key_by(str)
questions.lookup(ask, ask=lambda it: it, finish=lambda it, _: it, concurrency=2).sink("answers")
job.source("unnamed", int).map(lambda _: str(uuid.uuid4()), name="name").sink("named")
job.main()
