"""Joins payments with a table of limits. If there is a file `reload`, the table is loaded again."""

from pathlib import Path

import tarn


class Payment(tarn.Record):
    card: str


reloads = Path("reload").exists()
job = tarn.Job("limits", version=int(reloads))
limits = job.source("limits", tarn.Changelog(tarn.Text(), int), name="limits")
payments = job.source("payments", Payment).key_by("card")
payments.join_table(limits, lambda payment, limit: [payment.card, limit], name="limit").sink("out")
if reloads:
    job.discard("limits", since=1)
    job.discard("limit", since=1)
job.main()
