"""A backfill and its live job count each record once, whichever tool has exported the files."""

import contextlib
import json
import random
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pytest
from support import EXAMPLES, JOBS, Launcher
from test_backfills import backfill

START = datetime(2024, 3, 1, tzinfo=UTC)
LIVE = ["--disk-reserve", "1MiB", "--from", "warm"]


def by_duckdb(options: str) -> Callable[[Any, str], object]:
    return lambda frame, name: duckdb.connect().register("frame", frame).execute(f"COPY frame TO '{name}' ({options})")


def in_milliseconds(frame: Any, name: str) -> None:
    frame.to_json(name, orient="records", lines=True, date_format="iso")


WRITERS: dict[str, Callable[[Any, str], object]] = {
    "duckdb-csv": by_duckdb("FORMAT csv"),
    "duckdb-json": by_duckdb("FORMAT json"),
    "duckdb-parquet": by_duckdb("FORMAT parquet"),
    "pandas-csv": lambda frame, name: frame.to_csv(name),
    "pandas-parquet": lambda frame, name: frame.astype({"price": "float32"}).to_parquet(name),
    "lossy-json": in_milliseconds,
    "lossy-csv": lambda frame, name: frame.to_csv(name, float_format="%.1f"),
}


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path) -> Iterator[None]:
    with contextlib.chdir(tmp_path):
        yield


def random_records(draw: random.Random, has_ids: bool) -> list[dict[str, Any]]:
    """Two cards pay at each time. A message leaves out the fields that have their defaults."""
    notes = [None, "", "gift", 'a, "b"', "é\nü", " 1.50 "]
    return [
        {"at": str(START + timedelta(seconds=n // 2 * 1.000_301)), "card": f"00{n % 2}{draw.randrange(3)}"}
        | {"price": draw.randrange(10**5) / 100, "note": draw.choice(notes)}
        | ({"channel": "web"} if draw.random() < 0.5 else {})
        | ({"id": n} if has_ids else {})
        for n in range(150)
    ]


def shown(it: dict[str, Any]) -> str:
    return f"{it['at']} {it['card']} {it['price']} {it['note'] or None!r} {it.get('channel', 'shop')}"


def test_each_record_is_counted_once_or_is_set_aside_if_its_row_was_rounded(monkeypatch: pytest.MonkeyPatch) -> None:
    draw, job, streams = random.Random(7), JOBS / "backfilled_exports.py", {}
    for writer, write in WRITERS.items():
        for kind in "payments", "sales":
            # The files lack some late records and end anywhere, and the stream begins anywhere before that.
            records, end = random_records(draw, kind == "payments"), draw.randrange(80, 140)
            rows = [it for it in records[:end] if draw.random() < 0.9]
            write(
                pd.DataFrame(rows).assign(at=lambda it: pd.to_datetime(it["at"], format="ISO8601")), f"{writer}-{kind}"
            )
            streams[f"{writer}-{kind}"] = rows, records[draw.randrange(40) :]
    monkeypatch.setenv("STREAMS", " ".join(streams))
    flags = " ".join(f"--input {it}={it} --output {it}-shown={it}-shown" for it in streams)
    assert backfill(f"{flags} --null= --save warm --parallelism 1", job) is None

    monkeypatch.setenv("HAS_GROWN", "1")
    with Launcher(Path.cwd(), job, flags=[*LIVE, "--parallelism", "2"]) as launcher:
        launcher.await_protection()
        rounded = []
        for stream, (_, sent) in streams.items():
            messages = ({"key": it["card"], "value": it} for it in draw.sample(sent, len(sent)))
            launcher.tarn("send", stream, input="".join(json.dumps(it) + "\n" for it in messages))
        for stream, (rows, sent) in streams.items():
            history = list(pd.read_parquet(f"{stream}-shown")["shown"])
            changed = [it for it in rows if shown(it) not in history]
            assert (len(history), bool(changed)) == (len(rows), stream.startswith("lossy")), stream
            rounded += [(stream, shown(it)) for it in changed if it in sent]
            new = sorted(shown(it) for it in sent if it not in rows)
            assert sorted(it["shown"] for it in launcher.values(f"{stream}-shown", len(new))) == new, stream
        letters = [it["record"] for it in launcher.values("failed", len(rounded))]
        assert sorted((it["stream"], shown(json.loads(it["value"]))) for it in letters) == sorted(rounded)


@pytest.mark.parametrize(("flags", "doubts"), [("", 2), ("--until 2024-03-01T10:00:01Z", 0)])
def test_one_row_does_not_stand_for_two_equal_records(monkeypatch: pytest.MonkeyPatch, flags: str, doubts: int) -> None:
    monkeypatch.setenv("STREAMS", "sales")
    job, sale = JOBS / "backfilled_exports.py", {"at": "2024-03-01T10:00:01.000301Z", "card": "a", "price": 5.0}
    Path("in").write_text(json.dumps(sale | {"at": "2024-03-01T10:00:00.000301Z"}) + "\n" + json.dumps(sale) + "\n")
    assert backfill(f"--input sales=in --save warm --parallelism 1 {flags}", job) is None
    with Launcher(Path.cwd(), job, flags=[*LIVE, "--parallelism", "2", "--partitions", "2"]) as launcher:
        launcher.await_protection()
        # These keys are in different partitions.
        launcher.tarn("send", "sales", input="".join(json.dumps({"key": key, "value": sale}) + "\n" for key in "bd"))
        found = launcher.values("failed" if doubts else "sales-shown", 2)
        assert [it.get("reason", "").count("--until") for it in found] == [bool(doubts)] * 2


def test_a_record_whose_row_was_read_in_a_wrong_zone_is_set_aside(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("STREAMS", "in")
    job = JOBS / "backfilled_exports.py"
    Path("in").write_text("id,at,card,price\n0,2024-03-01 10:00,a,5\n1,2024-03-01 13:00,a,5\n")
    assert backfill("--input in=in --time-zone UTC --save warm --parallelism 1", job) is None
    with Launcher(Path.cwd(), job, flags=LIVE) as launcher:
        launcher.await_protection()
        launcher.send("in", {"id": 1, "at": "2024-03-01T12:00:00Z", "card": "a", "price": 5})
        assert "a row has the same `id`" in launcher.values("failed", 1)[0]["reason"]


def test_an_endpoint_skips_the_requests_that_its_backfill_has_counted() -> None:
    sent_ms, job = int(time.time() - 1800) * 1000, EXAMPLES / "authorise.py"
    bodies = [{"id": f"p{n}", "card": "4000", "terminal": "quay", "cents": 100} for n in range(3)]
    times_ms = [sent_ms - 7_200_000, sent_ms, sent_ms + 1_700_000]
    # A row's time is seldom that of its message.
    Path("in").write_text("".join(json.dumps(bodies[n] | {"at_ms": times_ms[n] - 40}) + "\n" for n in (0, 1)))
    assert backfill("--input authorise-requests=in --time authorise-requests=at_ms --save warm", job) is None
    with Launcher(Path.cwd(), job, flags=LIVE) as launcher:
        launcher.await_protection()
        messages = [{"key": "", "value": bodies[n], "timestamp_ms": times_ms[n]} for n in (0, 0, 1, 2)]
        launcher.tarn("send", "authorise-requests", input="".join(json.dumps(it) + "\n" for it in messages))
        assert [(it["id"], it["count_1d"]) for it in launcher.values("authorise-replies", 1)] == [("p2", 3)]
