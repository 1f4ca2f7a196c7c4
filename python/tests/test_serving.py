"""Endpoints of Python jobs. The engine's own tests cover the rules for retries."""

import json
import urllib.request
from pathlib import Path
from typing import Any
from uuid import UUID

import duckdb
import pytest
import tarn
from support import EXAMPLES, Launcher, Start
from tarn.testing import Response, TestRun


class Visit(tarn.Record):
    id: UUID | int
    page: int


class Page(tarn.State):
    visits: int = 0


def count(visit: Visit, page: Page) -> dict[str, object]:
    page.visits += 1
    return {"id": visit.id, "visits": page.visits, "share": 1 / visit.page}


def visits() -> tarn.Job:
    job = tarn.Job("visits")
    job.serve("visit", Visit, fallback={"visits": None}).key_by("page").process(count).reply("visit")
    return job


@pytest.mark.parametrize("seed", range(3))
def test_a_retry_is_scored_once_through_faults_and_a_rescale(tarn_run: Start, seed: int) -> None:
    run = tarn_run(visits, seed=seed)
    for parallelism in [3, 1]:
        for number, id in enumerate([7, "ABCDEF00-0000-0000-0000-000000000000", 8]):
            assert run.request("visit", {"id": id, "page": 2}).body["visits"] == number + 1
        assert run.request("visit", Visit(7, page=3)).status == 409
        run.restart_as(visits, parallelism=parallelism)


def test_no_request_stops_the_job(tarn_run: Start) -> None:
    run = tarn_run(visits)
    for body, words in [({"id": 1}, "`page`"), ({"id": 1, "page": "2"}, "$.page"), (b"{", "not valid JSON")]:
        status, refusal, _ = run.request("visit", body)
        assert status == 400 and words in refusal["error"]
    assert run.request("visit", Visit(2, page=0)) == Response(200, {"id": 2, "visits": None, "fallback": True}, True)
    assert ["ZeroDivisionError" in letter["reason"] for letter in run.take("visits-failed")] == [True]
    assert run.request("visit", b'\xef\xbb\xbf{\n"id": 1, "page": 2, "more": {}}').body["visits"] == 1


async def title_of(page: int) -> str:
    return f"page {page}"


def titles() -> tarn.Job:
    job = tarn.Job("titles")
    requests = job.serve("title", Visit, deadline=60).key_by("page")
    requests.lookup(title_of, ask=lambda it: it.page, finish=lambda it, title: {"id": it.id, "title": title}).reply(
        "title"
    )
    return job


def test_a_request_in_a_test_waits_for_its_lookup(tarn_run: Start) -> None:
    assert tarn_run(titles).request("title", Visit(1, page=2)).body == {"id": 1, "title": "page 2"}


def test_an_endpoint_that_nothing_answers_is_refused() -> None:
    job = tarn.Job("mute")
    job.serve("visit", Visit).sink("out")
    with pytest.raises(tarn.PlanError, match="nothing answers"):
        TestRun(job)


def authorise(launcher: Launcher, id: object) -> Any:
    body = json.dumps({"id": id, "card": "4000", "terminal": 7, "cents": 250}).encode()
    request = urllib.request.Request(
        f"{launcher.variables['TARN_URL']}/serve/authorise", body, {"Tarn-Deadline": "60s"}
    )
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def test_the_example_keeps_its_answers_through_a_kill_and_a_savepoint(tmp_path: Path) -> None:
    flags = ["--disk-reserve", "1MiB"]
    with Launcher(tmp_path, EXAMPLES / "authorise.py", flags=flags) as launcher:
        launcher.await_protection()
        first = authorise(launcher, "a")
        assert (first["id"], first["decision"], first["count_1h"]) == ("a", "approve", 1)
        launcher.kill(0)
        assert (authorise(launcher, 2)["count_1h"], authorise(launcher, "a")) == (2, first)
        launcher.tarn("savepoint", str(tmp_path / "saved"))
    kept = duckdb.execute(f"SELECT key, answer FROM '{tmp_path}/saved/authorise-answer/values/*.parquet'").fetchall()
    assert json.loads(dict(kept)['"a"']) == first
    with Launcher(tmp_path, EXAMPLES / "authorise.py", flags=[*flags, "--from", "saved", "--dir", "next"]) as launcher:
        launcher.await_protection()
        assert (authorise(launcher, "a"), authorise(launcher, 3)["count_1h"]) == (first, 3)
