"""Clients for Eddy, a job in SQL, which has Tide's input and many of its results."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import tide
from world import BINARIES, HERE

KEYS = 200
ADDED_RULE = """
CREATE VIEW rule_{level} AS
SELECT id, sum(value) OVER (PARTITION BY key ORDER BY at_ms ROWS {level} PRECEDING) AS total FROM lefts;
INSERT INTO added SELECT * FROM rule_{level} WHERE id % 100 = 0;
"""


def program(folder: Path, prefix: str, level: int) -> list[Path]:
    """Each version adds a rule with state, which must leave the others as they are."""
    text = (HERE / "eddy.sql").read_text().format(prefix=prefix)
    file = folder / f"eddy-{level}.sql"
    if not file.exists():
        file.write_text(text + "".join(ADDED_RULE.format(level=it) for it in range(2, level + 1)))
    return [BINARIES / "tarn-sql", file]


class KafkaEddy(tide.KafkaTide):
    TABLES = ("table",)  # type: ignore[assignment]
    SPOILED_KINDS = ("tumbling", "sessions", "pairs", "labelled", "as-of", "capped", "ranges", "lags")  # type: ignore[assignment]

    def prepare(self) -> None:
        """Each key's last row comes after a hundred others."""
        rows = [{"key": cap % KEYS, "cap": cap, "since": "2020-01-01"} for cap in range(101 * KEYS)]
        self.write("table", [(cap % KEYS % self.first_partitions, "", json.dumps(it)) for cap, it in enumerate(rows)])

    def expected(self, events: list[dict[str, Any]]) -> Iterator[tuple[Any, ...]]:
        yield from (row for row in tide.expected(events) if row[0] in ("tumbling", "sliding", "sessions", "pairs"))
        yield from tide.expected_of_joins(events)
        yield from (("capped", it["key"], it["id"], 100 * KEYS + it["key"]) for it in events if it["id"] % 2 == 0)
        for key, own in tide.grouped(events, lambda it: it["key"]).items():
            yield from (("ranges", key, identity, *figures) for identity, figures in tide.rolling(own, 10000))
            ids = [it["id"] for it in own]
            yield from (("lags", key, it, *ids[max(0, index - 1) : index]) for index, it in enumerate(ids))

    def output(self) -> dict[str, list[bytes]]:
        """With each row as Tide would write it, which is without its nulls."""

        def as_in_tide(message: bytes) -> bytes:
            kind, key, *figures = json.loads(message).values()
            return json.dumps([kind, key, [it for it in figures if it is not None]], separators=(",", ":")).encode()

        output: dict[str, list[bytes]] = super().output()
        return output | {"results": [as_in_tide(it) for it in output["results"]]}
