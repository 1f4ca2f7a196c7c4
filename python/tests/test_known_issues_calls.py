"""Open bugs of calls that write and of endpoints; see docs/known-issues.md."""

from pathlib import Path

import tarn
from known_issues import expect, known_issue, launch, running, settled, stop
from test_call_ids import SERVICE, calls
from test_endpoint_order import Payment, by_field, count

PAYMENTS = f"""{SERVICE}
def stamp(payment: int, cx: tarn.Context) -> int:
    return cx.now_us()
payments = job.source("in", int).key_by(lambda it: it)
"""


def charge_and_go_back(folder: Path, code: str, later_code: str) -> list[list[str]]:
    """Charges one payment after a savepoint, and goes back to that. Gives each call's request and key, or a refusal."""
    (folder / "answer").touch()
    with launch(folder, PAYMENTS + code) as job:
        job.await_protection()
        job.tarn("savepoint", str(folder / "saved"))
        job.send("in", 1)
        job.values("out", 1)
        stop(job)
    with launch(folder, PAYMENTS + later_code, "--from", "saved", "--yes") as job:
        if refusal := settled(job):
            return [[refusal]]
        job.values("out", 2)
        assert "calls to services are made again" in job.log.read_text()
    return [call.split() for call in calls(folder)]


@known_issue("calls made again")
def test_a_call_that_is_made_again_after_going_back_has_the_same_request(tmp_path: Path) -> None:
    code = "pay(payments.map(stamp).key_by(lambda _: 0))"
    requests, keys = zip(*charge_and_go_back(tmp_path, code, code), strict=True)
    assert len(set(keys)) == 1
    expect(len(set(requests)), 1, symptom=2)


def test_going_back_to_before_a_lookup_had_an_id_needs_a_consent_of_its_own(tmp_path: Path) -> None:
    [[refusal]] = charge_and_go_back(tmp_path, "pay(payments)", "pay(payments, id=int)")
    assert "has gained or lost its id" in refusal and "--go-back" in refusal
    assert len(calls(tmp_path)) == 1


@known_issue("new names")
def test_a_call_keeps_its_key_after_going_back_to_before_the_code_for_its_id_changed(tmp_path: Path) -> None:
    codes = "pay(payments, id=int)", "pay(payments, id=lambda it: -it)"
    requests, keys = zip(*charge_and_go_back(tmp_path, *codes), strict=True)
    assert set(requests) == {"1"}
    expect(len(set(keys)), 1, symptom=2)


@known_issue("old names")
def test_a_name_that_is_used_again_after_a_day_stops_the_job_or_gets_a_key_of_its_own() -> None:
    keys = []

    async def bank(_: int, key: str) -> None:
        keys.append(key)

    job = tarn.Job("charges")
    job.source("in", int).key_by(lambda it: it).lookup(bank, id=int, ask=int, finish=lambda it, _: it).sink("out")
    with running(job) as run:
        for _ in range(2):
            run.send("in", 1)
            run.step_until("out", 1)
            run.take("out")
            run.advance(2 * 86_400)
    expect((len(keys), len(set(keys))), (2, 2), symptom=(2, 1))


class Request(tarn.Record):
    id: str


class Lowered(Request):
    def __post_init__(self) -> None:
        self.id = self.id.lower()


def till(request: type[Request]) -> tarn.Job:
    job = tarn.Job("shop")
    job.serve("pay", request).map(lambda it: it.id).key_by(lambda _: 0).process(count).reply("pay")
    return job


@known_issue("record-206")
def test_a_retry_is_scored_once_after_an_upgrade_whose_own_code_rewrites_ids() -> None:
    with running(till(Request)) as run:
        assert run.request("pay", {"id": "A"}).body["payments"] == 1
        run.restart_as(till(Lowered))
        expect(run.request("pay", {"id": "A"}).body["payments"], 1, symptom=2)


@known_issue("record-207")
def test_waiting_requests_that_were_spread_by_another_rule_keep_their_order() -> None:
    with running(by_field(), parallelism=2) as run:
        first_ms = int(run.now.timestamp()) * 1000 - 6
        for id in range(6):
            # As a gateway of 519d9e4a spreads them.
            run.send(
                "pay-requests", tarn.Envelope(key=b"%d" % id, value=Payment(id, "a", 0), timestamp_ms=first_ms + id)
            )
        run.step_until("lists", 6)
        expect(run.take("lists")[-1]["ids"], [0, 1, 2, 3, 4, 5], symptom=[0, 2, 5, 1, 3, 4])
