"""Upgrades that move a rule past waiting records, or read a table again."""

import pytest
import tarn
from known_issues import running
from tarn.testing import JobFailed


def transfers(version: int) -> tarn.Job:
    job = tarn.Job("transfers", version=version)
    accounts = job.source("accounts", tarn.Changelog(int, int), name="accounts")
    known = job.source("transfers", int).key_by(lambda it: it).join_table(accounts, lambda it, _: it, name="payer")
    counted = known.process(lambda it, _: it, state=list, name="history")
    counted.key_by(lambda it: it + 1).join_table(accounts, lambda it, _: it, name="payee").sink("out")
    for stage in ["accounts", "payer", "payee"] * version:
        job.discard(stage, since=1)
    return job


def test_a_table_is_read_again_without_the_stage_between_its_two_joins() -> None:
    with running(transfers(0)) as run:
        run.restart_as(transfers(1))
        assert run.take("out") == []


def alerts(version: int) -> tarn.Job:
    job = tarn.Job("alerts", version=version)
    payments = job.source("payments", int, time=lambda it: it, lag=60).key_by(lambda _: 0)
    in_order, _ = payments.sort_by_time(name="sort")
    in_order.filter(lambda it: it < 0).sink("alerts")
    (in_order if version else payments).sink("alerts")
    return job


def test_a_rule_may_not_cross_a_sort_though_another_writes_its_stream_from_there() -> None:
    with running(alerts(0)) as run:
        run.send("payments", 1_700_000_000_000_000)
        with pytest.raises(JobFailed, match=r'tarn.Job\(..., version=1\) and job.discard\("sort>alerts", 1\)'):
            run.restart_as(alerts(1))
    with running(alerts(0)) as run:
        run.send("payments", 1_700_000_000_000_000)
        consenting = alerts(1)
        consenting.discard("sort>alerts", 1)
        run.restart_as(consenting)
        run.send("payments", 1_700_001_000_000_000)
        assert run.take("alerts") == [1_700_000_000_000_000] * 2
