"""Bugs of upgrades, casts and stored values. Those that are marked are open; see docs/known-issues.md."""

import dataclasses
import json
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from known_issues import launch, stop
from support import PATIENCE_S, PROGRAMS, Launcher, wait_for
from tarn import _fitting

TABLE = "CREATE TABLE t (card BIGINT, cents BIGINT, note TEXT, at TIMESTAMP, WATERMARK FOR at AS at);"


def start(folder: Path, sql: str) -> Launcher:
    (folder / "job.sql").write_text(TABLE + sql)
    flags = ["--parallelism", "1", "--partitions", "1", "--silence", "2s", "--disk-reserve", "1MiB"]
    return Launcher(folder, "job.sql", flags=flags, program="tarn-sql")


def payment(hour: int, card: int = 1, note: str = "") -> dict[str, object]:
    return {"card": card, "cents": 600, "note": note, "at": f"2024-01-01 {hour}:00:00"}


def row_of(folder: Path, sql: str, note: str) -> Any:
    with start(folder, sql) as job:
        job.await_protection()
        job.send("t", payment(10, note=note))
        return list(job.values("o", 1)[0].values())


def test_two_rules_with_one_window_keep_their_open_windows_when_they_change_places(tmp_path: Path) -> None:
    outputs = """CREATE TABLE o (rule TEXT, card BIGINT, n BIGINT);
        CREATE TABLE seen (card BIGINT); INSERT INTO seen SELECT card FROM t;"""
    groups = "FROM t GROUP BY card, date_trunc('hour', at)"
    many = f"INSERT INTO o SELECT 'many', card, count(*) AS payments {groups} HAVING count(*) > 1;"
    large = f"INSERT INTO o SELECT 'large', card, sum(cents) AS spent {groups} HAVING sum(cents) > 1000;"
    with start(tmp_path, outputs + many + large) as job:
        job.await_protection()
        job.send("t", payment(10), payment(10))
        job.lines("seen", 2)
        stop(job)
    with start(tmp_path, outputs + large + many) as job:
        job.await_protection()
        # Each rule writes the second card's window after the first's.
        job.send("t", payment(11, card=2), payment(11, card=2), payment(13, card=3))
        wait_for(lambda: sum(it["card"] == 2 for it in job.values("o", 2)) == 2)
        alerts = sorted((it["rule"], it["n"]) for it in job.values("o", 2) if it["card"] == 1)
    assert alerts == [("large", 1200), ("many", 2)]


def test_a_cast_to_milliseconds_rounds_only_its_own_column(tmp_path: Path) -> None:
    sql = """CREATE TABLE o (rounded TIMESTAMP, exact TIMESTAMP);
        INSERT INTO o SELECT CAST(note AS TIMESTAMP(3)), CAST(note AS TIMESTAMP) FROM t;"""
    rounded, exact = "2024-01-01T09:01:00Z", "2024-01-01T09:00:59.9997Z"
    assert row_of(tmp_path, sql, exact) == [rounded, exact]


def test_a_time_without_seconds_can_be_cast(tmp_path: Path) -> None:
    sql = "CREATE TABLE o (at TIMESTAMP); INSERT INTO o SELECT TRY_CAST(note AS TIMESTAMP) FROM t;"
    assert row_of(tmp_path, sql, "2024-01-01 12:00") == ["2024-01-01T12:00:00Z"]


def test_a_hundred_rules_may_compare_a_time_with_the_clock(tmp_path: Path) -> None:
    rule = "INSERT INTO o SELECT cents + 1 FROM t WHERE card = {} AND at < now();".format
    (tmp_path / "job.sql").write_text(TABLE + "CREATE TABLE o (n BIGINT);" + "".join(map(rule, range(100))))
    command = ["tarn", "sql", "check", str(tmp_path / "job.sql")]
    done = subprocess.run(command, env={"PATH": str(PROGRAMS)}, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


SERVED = """
class Payment(tarn.Record):
    id: int
    card_id: str

def answer(payment: Payment, _: list) -> dict:
    return {"id": payment.id}

job = tarn.Job("served")
job.serve("pay", Payment, deadline=20).key_by("card_id").process(answer).reply("pay")
"""


def test_a_cards_requests_are_stored_in_one_order_however_they_spell_its_field(tmp_path: Path) -> None:
    with launch(tmp_path, SERVED) as job:
        job.await_protection()
        for id, field in enumerate(["card_id", "cardId"]):
            body = json.dumps({"id": id, field: "a"}).encode()
            urllib.request.urlopen(job.variables["TARN_URL"] + "/serve/pay", body, PATIENCE_S).close()
        keys = sorted(json.loads(it)["key"] for it in job.lines("pay-requests", 2))
    assert keys == ["a", "a"]


MEANS = """
class Card(tarn.State):
    mean: float = 0.0

def add(cents: int, card: Card) -> float:
    import numpy

    card.mean = numpy.mean([card.mean, cents])
    return card.mean

job = tarn.Job("means")
job.source("payments", int).key_by(lambda _: "card").process(add).sink("means")
"""


def test_a_stored_number_of_numpys_is_read_before_numpy_has_been_imported(tmp_path: Path) -> None:
    with launch(tmp_path, MEANS) as job:
        job.await_protection()
        job.send("payments", 8)
        job.values("means", 1)
        stop(job)
    with launch(tmp_path, MEANS) as job:
        job.await_protection()
        job.send("payments", 8)
        wait_for(lambda: job.status().get("error") or len(job.lines("means", 1)) > 1)
        assert job.values("means", 2) == [4.0, 6.0]


def test_a_class_whose_hints_an_earlier_release_could_not_note_has_not_changed() -> None:
    card = dataclasses.make_dataclass("Card", [("spent", int), ("owner", "Unimported")])
    declared, stored = _fitting.Declared(card), card(1.5, None)
    former = {_fitting.WHOLE: declared.outline[_fitting.WHOLE]}
    assert _fitting.Fitting(declared, former).misfit(stored) is None
    assert "has a float" in str(_fitting.Fitting(declared, former | {"Card.spent": "float"}).misfit(stored))
