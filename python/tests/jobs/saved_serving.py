"""The job of the fixtures in tests/saved_serving: an endpoint that remembers, features, and lookups that wait.

Earlier releases have saved this very job, so it must stay as it is.
"""

import asyncio
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import tarn


class Request(tarn.Record):
    id: str
    card: str
    cents: int


class Payment(tarn.Record):
    id: int
    card: str
    cents: int
    at: datetime


def show(it: tarn.Featured[Any]) -> dict[str, Any]:
    return {"id": it.record.id, **it.features}


async def risk(id: str, call_key: str) -> str:
    """Notes each call, and answers none until the file `open` exists."""
    Path(f"call-{id}-{call_key}").touch()
    while not Path("open").exists():
        await asyncio.sleep(0.05)
    return call_key


FEATURES = {"count": tarn.Count(), "spent": tarn.Sum("cents"), "amounts": tarn.Distinct(lambda it: it.cents)}

job = tarn.Job("saved-serving")
requests = job.serve("pay", Request, deadline=20, remember=timedelta(days=9000))
requests.key_by("card").features(FEATURES, over=["9000d"], name="served").map(show, name="answer").reply("pay")
payments = job.source("payments", Payment, time="at", lag=60).key_by("card")
payments.features(FEATURES, over=["9000d"], name="paid").map(show, name="score").sink("scores")
checks = job.source("checks", Request).key_by("card")
checks.lookup(risk, ask=lambda it: it.id, finish=lambda it, key: [it.id, str(key)], timeout=600).sink("checked")

if __name__ == "__main__":
    job.main()
