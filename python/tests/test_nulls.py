"""A message whose value is null is no tombstone."""

import random
from typing import Any

import pytest
import tarn
from known_issues import running
from tarn.testing import JobFailed
from test_formats import registry

SCHEMA = '["null", "long"]'


class Last(tarn.State):
    message: Any = None


def delay(message: Any, last: Last) -> Any:
    earlier, last.message = last.message, message
    return earlier


@pytest.mark.parametrize("name", ["json", "avro"])
def test_a_copy_of_nulls_tombstones_and_values_is_exact(name: str) -> None:
    header = b"\0\0\0\0\1"
    choices = (
        [None, b"null", b"0", b"7"] if name == "json" else [None, header + b"\0", header + b"\2\0", header + b"\2\x0e"]
    )
    sent = random.Random(0).choices(choices, k=100)
    with registry(["null", "long"]) as schemas:
        format = tarn.WithMetadata(tarn.Json() if name == "json" else tarn.Avro(schemas, SCHEMA), null=tarn.NULL)
        job = tarn.Job("copy")
        job.source("in", format).key_by(lambda _: 0).process(delay).sink("out", format)
        with running(job, parallelism=2) as run:
            for number, value in enumerate([*sent, None]):
                run.send_message("in", value, key="k")
                if number == 50:
                    run.step_until("out", 50)
                    run.crash()
            run.step_until("out", len(sent))
            assert [it.value for it in run.take_messages("out")] == sent


def test_a_job_that_could_write_a_null_as_a_tombstone_stops_at_the_first() -> None:
    job, format = tarn.Job("copy", dead_letters="failed"), tarn.WithMetadata(tarn.Json())
    job.source_with_rejects("in", format)[0].sink("out", format)
    with running(job) as run:
        for value in (b"7", None, b"[null]"):
            run.send_message("in", value, key="k")
        assert [it.value for it in run.take_messages("out")] == [b"7", None, b"[null]"]
        run.send_message("in", b"null", key="k")
        with pytest.raises(JobFailed, match=r"offset 3 .*null=tarn\.NULL.*null=None"):
            run.step()


def test_any_other_job_reads_a_null_as_none() -> None:
    format, other, job = tarn.WithMetadata(tarn.Json()), tarn.Job("other"), tarn.Job("read")
    other.source("in", format).sink("out", format)
    messages, rejects = job.source_with_rejects("in", format)
    messages.map(lambda it: it.value is None).sink("out")
    rejects.sink("rejects", tarn.WithMetadata(tarn.Raw()))
    with running(job) as run:
        run.send_message("in", b"null")
        assert run.take("out") == [True]
