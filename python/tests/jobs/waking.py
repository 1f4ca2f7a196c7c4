"""A job whose windows do not wait for a partition that is quiet. A record is its time in seconds."""

from datetime import UTC, datetime, timedelta

import tarn


def count(total: int, _: int) -> int:
    return total + 1


job = tarn.Job("waking")
seconds = job.source("in", int, time=lambda it: datetime.fromtimestamp(it, UTC), lag=0, idle_after=2)
counts, _ = seconds.key_by(lambda it: it % 7).filter(bool).window(timedelta(minutes=1), count)
counts.sink("out")
job.main()
