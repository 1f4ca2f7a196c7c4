"""A backfill and its live job count each record once, whichever tool has exported the files."""

import contextlib
import json
import random
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import pandas as pd
import pytest
from support import EXAMPLES, JOBS, Launcher
from test_backfills import backfill

START = datetime(2024, 3, 1, tzinfo=UTC)
LIVE = ["--disk-reserve", "1MiB", "--from", "warm"]
EXPORTS = JOBS / "backfilled_exports.py"


class Fates(NamedTuple):
    """What is sent to one stream, and what must become of those records. All others must be skipped."""

    messages: list[dict[str, Any]]
    counted: list[dict[str, Any]]
    set_aside: list[dict[str, Any]]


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
    "lossy-case": lambda frame, name: frame.assign(card=frame["card"].str.upper()).to_parquet(name),
}


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path) -> Iterator[None]:
    with contextlib.chdir(tmp_path):
        yield


def random_records(draw: random.Random, kind: str) -> list[dict[str, Any]]:
    """Two cards pay at each time, and some pay twice alike. A message leaves out the fields that have their defaults."""
    notes = [None, "", "gift", 'a, "b"', "é\nü", " 1.50 "]
    records: list[dict[str, Any]] = []
    for n in range(150):
        records += [
            {"at": str(START + timedelta(seconds=n // 2 * 1.000_301)), "card": f"00{n % 2}{draw.choice('01a')}"}
            | {"price": draw.randrange(10**5) / 100, "note": draw.choice(notes)}
            | ({"channel": "web"} if draw.random() < 0.5 else {})
        ] * (1 + (draw.random() < 0.1))
    id_field = {"payments": "id", "orders": "number"}.get(kind)
    return [it | ({id_field: n} if id_field else {}) for n, it in enumerate(records)]


def shown(it: dict[str, Any]) -> str:
    return f"{it['at']} {it['card']} {it['price']} {it.get('note') or None!r} {it.get('channel', 'shop')}"


def export(writer: str, stream: str, rows: list[dict[str, Any]]) -> None:
    WRITERS[writer](pd.DataFrame(rows).assign(at=lambda it: pd.to_datetime(it["at"], format="ISO8601")), stream)


def run_backfill(monkeypatch: pytest.MonkeyPatch, streams: Iterable[str], flags: str) -> None:
    monkeypatch.setenv("STREAMS", " ".join(streams))
    flags += "".join(f" --input {it}={it} --output {it}-shown={it}-shown" for it in streams)
    assert backfill(f"{flags} --null= --save warm --parallelism 1", EXPORTS) is None
    monkeypatch.setenv("HAS_GROWN", "1")


def changed_on_export(stream: str, rows: list[dict[str, Any]]) -> list[dict[str, Any]]:
    history = list(pd.read_parquet(f"{stream}-shown")["shown"])
    changed = [it for it in rows if shown(it) not in history]
    assert (len(history), bool(changed)) == (len(rows), stream.startswith("lossy")), stream
    return changed


def assert_fates(parallelism: int, streams: dict[str, Fates]) -> None:
    """The messages have no keys, so equal records may be in any partitions."""
    with Launcher(Path.cwd(), EXPORTS, flags=[*LIVE, "--parallelism", str(parallelism)]) as launcher:
        launcher.await_protection()
        for stream, fates in streams.items():
            launcher.tarn("send", stream, input="".join(json.dumps(it) + "\n" for it in fates.messages))
        set_aside = sorted((stream, shown(it)) for stream, fates in streams.items() for it in fates.set_aside)
        for stream, fates in streams.items():
            launcher.lines(f"{stream}-shown", len(fates.counted))
        letters = [it["record"] for it in launcher.values("failed", len(set_aside))]
        assert sorted((it["stream"], shown(json.loads(it["value"]))) for it in letters) == set_aside
        for stream, fates in streams.items():
            counted = sorted(it["shown"] for it in launcher.values(f"{stream}-shown", len(fates.counted)))
            assert counted == sorted(map(shown, fates.counted)), stream


@pytest.mark.parametrize("parallelism", [1, 3])
def test_each_record_is_counted_once_or_is_set_aside_if_its_row_was_rounded(
    monkeypatch: pytest.MonkeyPatch, parallelism: int
) -> None:
    """Payments have an `id`, orders a field that `--id` names, and sales nothing but `--no-overlap`."""
    draw, streams = random.Random(6 + parallelism), {}
    for writer, kind in [(it, "payments") for it in WRITERS] + [("lossy-json", "orders"), ("lossy-case", "sales")]:
        # The files lack some late records and end anywhere, and the stream begins anywhere before that.
        records, end = random_records(draw, kind), draw.randrange(80, 140)
        in_files = {n for n in range(end) if draw.random() < 0.9}
        in_stream = set(range(draw.randrange(40), len(records))) - (in_files if kind == "sales" else set())
        streams[f"{writer}-{kind}"] = records, in_files, in_stream
        export(writer, f"{writer}-{kind}", [records[n] for n in sorted(in_files)])
    run_backfill(monkeypatch, streams, "--id lossy-json-orders=number --no-overlap lossy-case-sales")

    fates = {}
    for stream, (records, in_files, in_stream) in streams.items():
        changed = changed_on_export(stream, [records[n] for n in in_files])
        fates[stream] = Fates(
            messages=[{"value": records[n]} for n in draw.sample(sorted(in_stream), len(in_stream))],
            counted=[records[n] for n in in_stream - in_files],
            set_aside=[records[n] for n in in_stream & in_files if records[n] in changed],
        )
    assert_fates(parallelism, fates)


@pytest.mark.parametrize("parallelism", [1, 3])
def test_each_record_with_no_id_is_counted_once_or_is_set_aside_under_until(
    monkeypatch: pytest.MonkeyPatch, parallelism: int
) -> None:
    draw, until = random.Random(6 + parallelism), START + timedelta(seconds=39.5)
    streams = {f"{writer}-sales": random_records(draw, "sales") for writer in WRITERS}
    for stream, records in streams.items():
        # The files end raggedly, but only after that time.
        rows = [it for it in records[:140] if it["at"] < str(until) or draw.random() < 0.5]
        export(stream.removesuffix("-sales"), stream, rows)
    run_backfill(monkeypatch, streams, f"--until {until.isoformat()}")

    fates = {}
    for stream, records in streams.items():
        changed = changed_on_export(stream, [it for it in records if it["at"] < str(until)])
        # Some were sent before the backfill began, and the others are copied to the stream afterwards.
        sent = draw.sample(sent := records[draw.randrange(40) :], len(sent))
        backlog, copied = sent[:40], sent[40:]
        fates[stream] = Fates(
            messages=[{"value": it, "timestamp_ms": int(until.timestamp() + 60) * 1000} for it in backlog]
            + [{"value": it} for it in copied],
            counted=[it for it in sent if it["at"] >= str(until)],
            set_aside=[it for it in copied if it in changed],
        )
    assert_fates(parallelism, fates)


@pytest.mark.parametrize(
    ("stream", "ids", "flags", "complaint"),
    [
        ("sales", "1,2", "", "give their records no field `id`"),
        ("orders", "1,2", "", "give their records no field `id`"),
        ("payments", "1,1", "", "in, row 3, field `id`: a different row has the same value"),
        ("sales", "1,2", "--id sales=card", "in, row 3, field `card`: a different row has the same value"),
        ("orders", "1,2", "--id orders=note", "--id names the field `note`"),
        ("visits", 'a,""', "", "in, row 3, field `id`: it is empty"),
        ("visits", ",", "", "give their records no field `id`"),
        ("payments", "1,1", "--until 2024-03-02T00:00:00Z", None),
        ("sales", "1,1", "--no-overlap sales", None),
        ("orders", "1,2", "--id orders=Number", None),
    ],
)
def test_a_boundary_is_declared_and_the_rows_must_bear_that_out(
    monkeypatch: pytest.MonkeyPatch, stream: str, ids: str, flags: str, complaint: str | None
) -> None:
    monkeypatch.setenv("STREAMS", stream)
    rows = [f"{id},{price},2024-03-01T10:00:00Z,a,{price}\n" for price, id in enumerate(ids.split(","))]
    # A producer may send a record twice, so equal rows may share an id.
    Path("in").write_text("".join(["id,number,at,card,price\n", *rows, rows[0]]))
    refusal = backfill(f"--input {stream}=in --save warm --parallelism 1 --null= {flags}", EXPORTS)
    assert refusal is None if complaint is None else complaint in str(refusal) and "--id" in str(refusal), refusal
    assert Path("warm/manifest.json").exists() == (complaint is None)


def test_one_row_does_not_stand_for_two_equal_records(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("STREAMS", "sales")
    sale = {"at": "2024-03-01T10:00:01.000301Z", "card": "a", "price": 5.0}
    Path("in").write_text(json.dumps(sale | {"at": "2024-03-01T10:00:00.000301Z"}) + "\n" + json.dumps(sale) + "\n")
    flags = "--input sales=in --save warm --parallelism 1"
    assert "--until TIME" in str(backfill(flags, EXPORTS))
    assert backfill(f"{flags} --until 2024-03-01T10:00:01Z", EXPORTS) is None
    with Launcher(Path.cwd(), EXPORTS, flags=[*LIVE, "--parallelism", "2", "--partitions", "2"]) as launcher:
        launcher.await_protection()
        # These keys are in different partitions.
        launcher.tarn("send", "sales", input="".join(json.dumps({"key": key, "value": sale}) + "\n" for key in "bd"))
        assert len(launcher.values("sales-shown", 2)) == 2


@pytest.mark.parametrize("rounding", ["round", "floor", "ceil"])
def test_under_until_no_record_is_taken_for_a_row_that_it_only_resembles(
    monkeypatch: pytest.MonkeyPatch, rounding: str
) -> None:
    """One card pays every 0.4 s, and the files have whole seconds. A payment is amended after the backfill."""
    until = START + timedelta(seconds=4)
    sales = [{"at": str(START + timedelta(seconds=0.1 + n * 0.4)), "card": "a", "price": float(n)} for n in range(15)]
    streams = {"sales": sales, "payments": [it | {"id": n} for n, it in enumerate(sales)]}
    times = getattr(pd.to_datetime([it["at"] for it in sales]), rounding)("s")
    for stream, records in streams.items():
        pd.DataFrame(records).assign(at=times).to_parquet(stream)
    run_backfill(monkeypatch, streams, f"--until {until.isoformat()}")

    def backlog(stream: str) -> list[dict[str, Any]]:
        return [{"value": it, "timestamp_ms": int(until.timestamp() + 60) * 1000} for it in streams[stream]]

    amended = streams["payments"][3] | {"price": 99.0}
    left_out = [it for it, at in zip(sales, times, strict=True) if at >= until]
    fates = {
        "sales": Fates(backlog("sales"), counted=sales[10:], set_aside=sales[8:10]),
        "payments": Fates([*backlog("payments"), {"value": amended}], counted=left_out, set_aside=[amended]),
    }
    assert_fates(2, fates)


def test_a_record_whose_row_was_read_in_a_wrong_zone_is_set_aside(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("STREAMS", "in")
    Path("in").write_text("id,at,card,price\n0,2024-03-01 10:00,a,5\n1,2024-03-01 13:00,a,5\n")
    assert backfill("--input in=in --time-zone UTC --save warm --parallelism 1", EXPORTS) is None
    with Launcher(Path.cwd(), EXPORTS, flags=LIVE) as launcher:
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
