"""Shows what each row was read as, and its number among the rows."""

from datetime import datetime
from typing import Any

import tarn


class Cells(tarn.Record):
    id: int
    text: str | None = None
    channel: str = "shop"
    beløb: int | float | None = None
    times: list[datetime] | None = None
    date: datetime | None = None


class Count(tarn.State):
    count: int = 0


def show(it: Cells, state: Count) -> dict[str, Any]:
    state.count += 1
    times = [*(it.times or []), *filter(None, [it.date])]
    return {
        "number": state.count,
        "shown": f"{it.id} {it.text!r} {it.channel} {' '.join(map(str, times))}".strip(),
        "amount": it.beløb,
    }


job = tarn.Job("cells")
job.source("in", Cells).key_by(lambda it: 0).process(show).sink("out")

if __name__ == "__main__":
    job.main()
