"""Writes every running total to one table, and each shop's latest to another."""

from datetime import datetime
from decimal import Decimal

import tarn


class Sale(tarn.Record):
    shop: str
    amount: Decimal
    at: datetime
    tags: list[str]


class Sum(tarn.State):
    amount: Decimal = Decimal(0)


def add(sale: Sale, total: Sum) -> Sale:
    total.amount += sale.amount
    return Sale(sale.shop, total.amount, sale.at, sale.tags)


job = tarn.Job("tables", dead_letters="failed")
totals = job.source("in", Sale).key_by("shop").process(add)
totals.sink_to_table("history")
totals.sink_to_table("shops", upsert=True, writers=2)
job.main()
