"""Open bugs of endpoints. Each test is expected to fail."""

from uuid import UUID

import pytest
import tarn
from support import Start


class ByText(tarn.Record):
    id: str


class ByUuid(tarn.Record):
    id: UUID


class Till(tarn.State):
    payments: int = 0


def count(id: str, till: Till) -> dict[str, object]:
    till.payments += 1
    return {"id": id, "payments": till.payments}


def shop(request: type[ByText | ByUuid], version: int) -> tarn.Job:
    job = tarn.Job("shop", version=version)
    job.serve("pay", request).map(lambda it: str(it.id)).key_by(lambda _: 0).process(count).reply("pay")
    return job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="record-206")
def test_a_retry_is_known_after_an_upgrade_has_made_its_id_a_uuid(tarn_run: Start) -> None:
    run, body = tarn_run(lambda: shop(ByText, 1)), {"id": "ABCDEF00-0000-0000-0000-000000000000"}
    run.request("pay", body)
    run.restart_as(lambda: shop(ByUuid, 2))
    assert run.request("pay", body).body["payments"] == 1
