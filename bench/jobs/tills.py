"""The map in state of `src/main.rs`, in Python and with dataclasses."""

from dataclasses import dataclass, field

import tarn

TILLS = 20


@dataclass
class Sale:
    shop: str
    cents: int


@dataclass
class Shop:
    tills: dict[str, int] = field(default_factory=dict)


def count(sale: Sale, shop: Shop) -> tuple[str, int, int]:
    shop.tills = shop.tills or {f"till-{till}": 0 for till in range(TILLS)}
    till = f"till-{sale.cents % TILLS}"
    shop.tills[till] += 1
    return sale.shop, sale.cents, shop.tills[till]


job = tarn.Job("tills")
job.source("in", Sale).key_by("shop").process(count).sink("out")
job.main()
