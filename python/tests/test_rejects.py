"""A message that a source cannot decode is written whole, unless its stream would refuse that."""

import functools
import random
from pathlib import Path

import tarn
import test_tombstones
from known_issues import launch, running
from support import wait_for

topics = test_tombstones.topics


def test_a_large_reject_is_written_whole_where_its_stream_would_take_that() -> None:
    job = tarn.Job("rejects")
    numbers, rejects = job.source_with_rejects("in", int)
    numbers.sink("out")
    rejects.sink("rejects", tarn.WithMetadata(tarn.Raw()))
    with running(job) as run:
        run.send("in", b"y" * 2_000_000)
        [reject] = run.take_messages("rejects")
        assert (len(reject.value or b""), reject.header("tarn-truncated")) == (2_000_000, None)


BOTH = """
job = tarn.Job("rejects")
numbers, rejects = job.source_with_rejects("in", int)
numbers.sink("out")
rejects.sink("roomy", tarn.WithMetadata(tarn.Raw()))
rejects.sink("usual", tarn.WithMetadata(tarn.Raw()))
"""


def test_each_topic_gets_a_large_reject_whole_or_else_marked(tmp_path: Path, topics: test_tombstones.Topics) -> None:
    topics.create("in", "max.message.bytes=8000000")
    topics.create("roomy", "max.message.bytes=8000000")
    topics.create("usual")
    junk = random.Random(1).randbytes(2_000_000).hex()
    topics.kcat("-PXmessage.max.bytes=8000000", "in", f"7\n{junk}\n")
    with launch(tmp_path, BOTH, topics.flag) as job:
        job.await_protection()
        whole, cut = (wait_for(functools.partial(topics.kcat, "-Ceqf%h|%s", it))[0] for it in ["roomy", "usual"])
    assert whole.endswith("|" + junk) and "tarn-truncated" not in whole
    assert cut.startswith("tarn-truncated=partition 0, offset 1") and cut.endswith("|" + junk[: 256 << 10])
