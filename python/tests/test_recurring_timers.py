"""What the engine keeps for a request's recurring timer is no collection of the job's."""

import functools

import tarn
from support import Start


class Card(tarn.State):
    count: int = 0


def take(request: dict[str, int], card: Card, cx: tarn.Context) -> dict[str, int]:
    card.count += 1
    cx.set_timer(1)
    return {"id": request["id"], "count": card.count}


def tick(card: Card, cx: tarn.Context) -> None:
    cx.set_timer(3600)


def cards(version: int) -> tarn.Job:
    job = tarn.Job("cards", version=version)
    job.serve("ask", dict[str, int]).key_by(lambda _: 0).process(take, on_timer=tick).reply("ask")
    return job


def test_a_stage_whose_requests_have_recurring_timers_can_be_upgraded(tarn_run: Start) -> None:
    run = tarn_run(functools.partial(cards, 1))
    run.request("ask", {"id": 1})
    run.advance(2)
    run.restart_as(functools.partial(cards, 2))
    assert run.request("ask", {"id": 2}).body["count"] == 2
