"""The `features` stage: in a `TestRun`, and in both languages against a batch query, on processes that fail."""

import functools
import math
import operator
import random
from collections.abc import Callable, Mapping
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pytest
import tarn
from support import JOBS, ROOT, Launcher, Start, wait_for
from tarn import _meanings
from tarn.testing import JobFailed, TestRun
from test_savepoints import sql

SECOND_US = 1_000_000
RANGES = {"1m": 60, "1h": 3600, "1d": 86_400, "30d": 30 * 86_400}
PROGRAMS = {"python": ["python", f"{JOBS}/velocity.py"], "rust": [f"{ROOT}/target/release/examples/velocity"]}


class Payment(tarn.Record):
    card: str
    value: Any
    at: datetime = datetime(2029, 1, 1, tzinfo=UTC)


class Chargeback(tarn.Record):
    card: str
    at: datetime


def cards(features: Mapping[str, tarn.Feature], **options: Any) -> tarn.Job:
    job = tarn.Job("cards", dead_letters="failed")
    events = job.source("payments", Payment).union(job.source("chargebacks", Chargeback)).key_by("card")
    options.setdefault("over", ["1h"])
    events.features(features, name="card", **options).map(lambda it: it.features).sink("out")
    return job


def cleaned(payment: Payment) -> object:
    return {"nan": math.nan, "decimal": Decimal("0.5")}.get(payment.value, payment.value)


def test_integers_stay_exact_missing_values_are_left_out_and_others_are_dead_letters(tarn_run: Start) -> None:
    features = {"n": tarn.Count(), "sum": tarn.Sum(cleaned), "min": tarn.Min(cleaned), "kinds": tarn.Distinct(cleaned)}
    run = tarn_run(functools.partial(cards, features))
    run.send("payments", *(Payment("a", it) for it in [None, "nan", 2**63 + 1, 2**63 + 1, True, "text", "decimal"]))
    answers = [list(it.values()) for it in run.take("out")]
    assert answers[1] == [2, 0, None, 0]
    assert answers[4:] == [[5, 2**64 + 3, 1, 2], [6, f"{2**64 + 3}.5", "0.5", 3]]
    assert ["must be real number, not str" in it["reason"] for it in run.take("failed")] == [True]


def test_a_late_chargeback_counts_for_later_payments(tarn_run: Start) -> None:
    features = {"paid": tarn.Mean("value", where=Payment), "back": tarn.Count(where=Chargeback, over=["1d", "30d"])}
    run = tarn_run(functools.partial(cards, features, time="at", over=[timedelta(days=7)]))
    now = datetime(2029, 6, 1, tzinfo=UTC)
    for stream, event in [
        ("payments", Payment("a", 10, now)),
        ("chargebacks", Chargeback("a", now - timedelta(days=20))),
        ("payments", Payment("a", 99, now.replace(year=2099))),
        ("payments", Payment("a", 20, now)),
    ]:
        run.send(stream, event)
        run.step()
    assert run.take("out")[-1] == {"paid_7d": 15.0, "back_1d": 0, "back_30d": 1}


def test_a_record_without_a_time_among_those_with_one_is_not_silently_left_out() -> None:
    job = tarn.Job("cards")
    events = job.source("payments", Payment, time="at").union(job.source("chargebacks", Chargeback))
    events.key_by("card").features({"n": tarn.Count()}, over=["1h"], name="card").sink("out")
    run = TestRun(job)
    run.send("chargebacks", Chargeback("a", datetime(2029, 1, 1, tzinfo=UTC)))
    with pytest.raises(JobFailed, match="give time= to its source"):
        run.step()


def test_busy_keys_keep_their_sketches_apart(tarn_run: Start) -> None:
    run = tarn_run(functools.partial(cards, {"kinds": tarn.Distinct("value")}), parallelism=1)
    for turn in range(6):
        for card, count in [("a", 20), ("b", 30)][:: (-1) ** turn]:
            run.send("payments", *(Payment(card, f"{card}{turn}-{it}") for it in range(count)))
            assert run.take("out")[-1] == {"kinds_1h": count * (turn + 1)}


def test_an_upgrade_keeps_sketches_and_refuses_another_field() -> None:
    run = TestRun(cards({"kinds": tarn.Distinct("value")}))
    run.send("payments", *(Payment("a", it) for it in range(100)))
    run.step()
    same = {"n": tarn.Count(), "kinds": tarn.Distinct(cleaned, meaning="value")}
    run.restart_as(functools.partial(cards, same, while_filling="partial"), parallelism=3)
    run.send("payments", Payment("a", 5), Payment("a", 100))
    assert run.take("out")[-1] == {"n_1h": 2, "kinds_1h": 101}
    with pytest.raises(JobFailed, match=r'feature "kinds" has changed: it was a distinct count \(value\)'):
        run.restart_as(functools.partial(cards, {"kinds": tarn.Distinct("at")}))


def test_a_function_has_the_same_words_under_every_python() -> None:
    def large(payment: Any) -> object:
        """Its name, its variables and this line are no part of them."""
        return round(payment.cents / 100, ndigits=2) > 500 and payment["country"] not in ("DK", "SE")

    assert _meanings.of(large) == "a function of 'DK' 'SE' 100 2 500 And Div Gt NotIn cents country ndigits round"
    assert _meanings.of(lambda it: any(not item.paid for item in it.items)) == "a function of Not any items paid"
    assert _meanings.of(lambda it: it.cents is None) != _meanings.of(lambda it: it.cents is not None)


LIMIT = -500


def test_a_function_that_is_only_tidied_keeps_its_meaning_and_any_other_does_not() -> None:
    def above(limit: int) -> object:
        return lambda it: it.cents > limit

    @functools.cache
    def named(payment: Any) -> object:
        cents: int = payment.cents
        return cents > LIMIT

    groups: list[list[object]] = [
        ["cents", lambda it: it.cents, lambda it: it["cents"], operator.attrgetter("cents")],
        [lambda it: it.cents > -500, named, above(-500), lambda it, limit=-500: it.cents > limit],
        [above(500)],
        [lambda it: it.abroad and it.online],
        [lambda it: it.abroad or it.online],
        [lambda it: it.abroad is True],
        [lambda it: it.abroad is False],
        [lambda it: it.cents if it.abroad else 0],
        [lambda it: it.cents if not it.abroad else 0],
        [Payment | Chargeback, (Chargeback, Payment)],
        [eval("lambda it: it.without_source")],
    ]
    meanings = [{_meanings.of(it) for it in group} for group in groups]
    assert all(len(it) == 1 for it in meanings) and len(set.union(*meanings)) == len(groups), meanings


def test_an_upgrade_is_refused_if_only_the_order_of_a_functions_words_or_a_function_that_it_calls_has_changed() -> None:
    def calling(other: Callable[[Any, Any], Any]) -> tarn.Feature:
        return tarn.Sum(lambda it: other(it.value, 1))

    def restart(old: tarn.Feature, new: tarn.Feature) -> None:
        TestRun(cards({"net": old})).restart_as(functools.partial(cards, {"net": new}))

    less_one = tarn.Sum(lambda it: it.value - 1)
    for old, new in [
        (less_one, tarn.Sum(lambda it: 1 - it.value)),
        (tarn.Count(where=lambda it: it.value > 1), tarn.Count(where=lambda it: 1 > it.value)),  # noqa: SIM300
        (calling(lambda one, other: one - other), calling(lambda one, other: other - one)),
    ]:
        with pytest.raises(JobFailed, match='the meaning of feature "net" in its code has changed'):
            restart(old, new)
    restart(less_one, tarn.Sum(lambda payment: payment.value - 1))
    restart(less_one, tarn.Sum(lambda it: -1 + it.value, meaning="a function of 1 Sub value"))
    # It is stored, so it must be the same under every Python.
    assert _meanings.checksum(cleaned) == "a058636e9835"


def test_where_takes_several_classes(tarn_run: Start) -> None:
    features = {"all": tarn.Count(where=Payment | Chargeback), "paid": tarn.Count(where=(Payment, int))}
    run = tarn_run(functools.partial(cards, features))
    run.send("chargebacks", Chargeback("a", datetime(2029, 1, 1, tzinfo=UTC)))
    assert run.take("out") == [{"all_1h": 1, "paid_1h": 0}]


def test_a_distinct_count_leaves_out_a_nan_of_any_class() -> None:
    run = TestRun(cards({"kinds": tarn.Distinct(lambda it: [Decimal(1), Decimal("NaN"), pd.NaT][it.value])}))
    run.send("payments", *(Payment("a", it) for it in range(3)))
    assert run.take("out") == [{"kinds_1h": 1}] * 3


def test_a_doubtful_range_and_a_value_that_is_no_field_are_refused() -> None:
    with pytest.raises(tarn.PlanError, match='the range of "n_5M"'):
        TestRun(cards({"n": tarn.Count()}, over=["5M"]))
    with pytest.raises(tarn.PlanError, match="give one field, or a function"):
        cards({"n": tarn.Distinct(("card", "value"))})  # type: ignore[arg-type]


def events(count: int) -> list[dict[str, Any]]:
    """Half are on one card, in bursts over some 40 days. A few are chargebacks, or a little out of order."""
    rng, now_us, made = random.Random(1), 1_700_000_000 * SECOND_US, []
    for id in range(count):
        now_us += rng.randrange(4 * 86_400 * SECOND_US if id % 250 == 0 else SECOND_US // 5)
        is_payment = rng.random() > 0.03
        late_us = rng.randrange(rng.choice([1, 1, 1, 3 * SECOND_US]) if is_payment else 7200 * SECOND_US)
        card = rng.choice([0, rng.randrange(1, 200)])
        cents, terminal = (int(10 ** rng.uniform(1, 5)), f"t{rng.randrange(5000)}") if is_payment else (None, None)
        made.append({"id": id, "card": card, "at_us": now_us - late_us, "cents": cents, "terminal": terminal})
    return made


def assert_equal_to_a_query(output: list[Any]) -> None:
    """Each answer must lie between those of the narrowest and the widest range that the documents allow."""
    database = duckdb.connect()
    database.register("answers", pd.DataFrame([{"n": n, **it["record"], **it["features"]} for n, it in output]))
    for name, seconds in RANGES.items():
        bounds = {
            "count": "count(e.cents) {}",
            "chargebacks": "count(CASE WHEN e.cents IS NULL THEN 1 END) {}",
            "spent": "coalesce(sum(e.cents) {}, 0)",
            "most": "coalesce(max(e.cents) {}, 0)",
        }
        start = f"greatest(a.at_us - {seconds * SECOND_US} + slack, kept)"
        sure = f"FILTER (e.at_us BETWEEN {start} AND a.at_us - early OR e.n = a.n)"
        checks = [
            f"coalesce(a.{it}_{name}, 0) BETWEEN {of.format(sure)} AND {of.format('')}" for it, of in bounds.items()
        ]
        checks += [
            f"a.terminals_{name} BETWEEN 0.92 * count(DISTINCT e.terminal) {sure} AND 1.08 * count(DISTINCT e.terminal)",
            f"a.count_{name} = 0 OR abs(a.mean_{name} * a.count_{name} - a.spent_{name}) < 0.01",
            f"""a.count_{name} = 0 OR floor(0.9::DOUBLE * (a.count_{name} - 1)) BETWEEN
                count(CASE WHEN e.cents * 1.0101 < a.p90_{name} THEN 1 END) {sure} AND
                count(CASE WHEN e.cents * 0.9899 < a.p90_{name} THEN 1 END) - 1""",
        ]
        query = f"""
            WITH timed AS (SELECT *, max(at_us) OVER (PARTITION BY card ORDER BY n) - at_us AS late FROM answers),
            a AS (
                SELECT *, if(late = 0, 0.05, 0.1) * ({seconds * SECOND_US} + late) + 1 AS slack,
                       if(late = 0, 0, 0.1) * greatest(late, {20 * SECOND_US}) AS early,
                       at_us + late - 0.95 * {31 * 86_400 * SECOND_US} AS kept
                FROM timed WHERE count_{name} IS NOT NULL)
            SELECT a.id, [{", ".join(checks)}]
            FROM a JOIN answers e ON e.card = a.card AND e.n <= a.n
                AND e.at_us BETWEEN a.at_us - {seconds * SECOND_US} - slack AND a.at_us
            GROUP BY a.id, {", ".join(f"a.{it}_{name}" for it in [*bounds, "terminals", "mean", "p90"])}"""
        verdicts = database.execute(query).fetchall()
        assert len(verdicts) >= 2000
        assert [it for it in verdicts if not all(it[1])] == [], name


@pytest.mark.parametrize("language", PROGRAMS)
def test_features_equal_a_query_through_kills_an_upgrade_a_rescale_and_an_import(tmp_path: Path, language: str) -> None:
    program, unsent = list(PROGRAMS[language]), events(6000)

    def start(*flags: str) -> Launcher:
        return Launcher(tmp_path, *program[1:], program=program[0], flags=["--disk-reserve", "1MiB", *flags])

    def send(job: Launcher) -> None:
        batch, unsent[:] = unsent[:1000], unsent[1000:]
        job.send("payments", *(it for it in batch if it["cents"]))
        job.send("chargebacks", *(it for it in batch if not it["cents"]))

    with start("--parallelism", "2", "--partitions", "1") as job:
        job.await_protection()
        for number, change in enumerate([["--", *program, "--release", "1"], ["--parallelism", "3"]]):
            send(job)
            send(job)
            job.kill(number)
            job.lines("out", 6000 - len(unsent))
            job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), *change)
        send(job)
        busy = [it["record"] for _, it in job.values("out", 5000) if it["record"]["card"] == 0]
        newest_us = max(it["at_us"] for it in busy)
        # The last burst is well within a minute, and the one before it is days away.
        expected = f'"spent_1m":{sum(it["cents"] or 0 for it in busy if it["at_us"] > newest_us - 60 * SECOND_US)},'
        wait_for(lambda: expected in job.tarn("state", "card", "0"))
        job.tarn("savepoint", "--stop", str(tmp_path / "monday"))
        job.process.wait()

    saved = sql(f"FROM '{tmp_path}/monday/card/values/*.parquet'")
    assert saved.filter("key = 0").select("features[1].name, buckets[-1].last_us").fetchall() == [("count", newest_us)]
    saved.select("* EXCLUDE (_exact)").to_parquet(str(tmp_path / "values.parquet"))
    sketches = sql(f"SELECT * EXCLUDE (_exact) FROM '{tmp_path}/monday/card/map-tarn-sketches/*.parquet'")
    sketches.to_parquet(str(tmp_path / "sketches.parquet"))
    imports = ["--import", "card=values.parquet", "--import", "card/map-tarn-sketches=sketches.parquet"]
    program += ["--release", "1"]
    with start("--from", "monday", "--yes", "--parallelism", "2", *imports) as job:
        job.await_protection()
        send(job)
        output = job.values("out", 6000)
    assert sorted(it["record"]["id"] for _, it in output) == list(range(6000))
    assert_equal_to_a_query(output)


def test_a_query_can_make_a_stages_history(tmp_path: Path) -> None:
    page = (ROOT / "docs/features.md").read_text()
    database = duckdb.connect()
    database.register("payments", pd.DataFrame({"card": [1, 1, 2], "at_us": [10**15] * 3, "cents": [5, 7, 9]}))
    database.sql(page.split("```sql")[-1].split("```")[0]).to_parquet(str(tmp_path / "history.parquet"))
    flags = ["--disk-reserve", "1MiB", "--import", "card=history.parquet"]
    with Launcher(tmp_path, JOBS / "velocity.py", flags=flags) as job:
        job.await_protection()
        job.send("payments", {"id": 0, "card": 1, "at_us": 10**15 + 1, "cents": 100, "terminal": "t"})
        features = job.values("out", 1)[0][1]["features"]
    # The query gives no history of `least`, whose true value is 5.
    assert [features[it] for it in ("count_30d", "spent_30d", "least_30d")] == [3, 112, None]
