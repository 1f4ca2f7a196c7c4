"""Which requests keep their order, and which changes of an id's type an upgrade allows."""

import dataclasses
import itertools
import random
from collections.abc import Callable
from decimal import Decimal
from typing import Annotated, Any, NewType, TypedDict
from uuid import UUID

import msgspec
import pytest
import tarn
from support import Start
from tarn._succession import Succession
from tarn.testing import JobFailed


class Payment(tarn.Record):
    id: int
    card: str
    shop: int


class Camel(tarn.Record, rename="camel"):
    id: int
    card_id: UUID | int | None = None


class Usual(tarn.Record):
    id: int
    card: str = "cash"


class Tidied(Payment):
    def __post_init__(self) -> None:
        self.card = self.card.replace(" ", "")


@dataclasses.dataclass
class Plain:
    id: int
    card: Annotated[str, msgspec.Meta(min_length=1)]
    amount: Decimal
    shop: int = 0


class Typed(TypedDict):
    id: int
    card: str


class Ids(tarn.State):
    all: list[int] = []


def note(payment: Payment, ids: Ids) -> dict[str, object]:
    ids.all.append(payment.id)
    return {"id": payment.id, "card": payment.card, "ids": list(ids.all)}


def by_card(stream: tarn.Stream[Any]) -> object:
    return stream.key_by("card")


@pytest.mark.parametrize(
    ("request_type", "describe", "order"),
    [
        (Payment, by_card, ("card", True)),
        (Payment, lambda it: by_card(it.filter(bool).split(bool)[1].union(it)), ("card", True)),
        (Payment, lambda it: it.key_by("card").key_by("shop"), ("card", True)),
        (Camel, lambda it: it.key_by("card_id"), ("cardId", True)),
        *[(it, by_card, ("card", True)) for it in (Plain, Typed, dict, dict[str, str], Payment | Payment)],
        (Payment, lambda it: (by_card(it), it.key_by("shop")), (None, True)),
        (Payment, lambda it: by_card(it.map(lambda same: same)), (None, True)),
        (Payment, lambda it: it.key_by(lambda payment: payment.card), (None, True)),
        (Plain, lambda it: it.key_by("amount"), (None, True)),
        (Plain, lambda it: it.key_by("shop"), (None, True)),
        *[(it, by_card, (None, True)) for it in (Usual, Tidied, Camel)],
        (Payment, lambda it: it.map(lambda same: same).reply("pay"), (None, False)),
    ],
)
def test_requests_are_spread_by_a_field_only_if_that_decides_their_key(
    request_type: Any, describe: Callable[[tarn.Stream[Any]], object], order: object
) -> None:
    job = tarn.Job("shop")
    describe(job.serve("pay", request_type))
    assert job._orders.of("pay", request_type) == order


def listing(key: Any, **order: Any) -> tarn.Job:
    job = tarn.Job("shop")
    listed = job.serve("pay", Payment, **order).key_by(key).process(note)
    listed.sink("lists")
    listed.reply("pay")
    return job


def card_of(payment: Payment) -> str:
    return payment.card


def by_field() -> tarn.Job:
    return listing("card")


def by_function() -> tarn.Job:
    return listing(card_of)


def by_declaration() -> tarn.Job:
    return listing(card_of, order_by="card")


@pytest.mark.parametrize(("seed", "job"), [(0, by_field), (1, by_function), (2, by_declaration)])
def test_each_card_gets_its_requests_in_the_order_of_the_store(
    tarn_run: Start, seed: int, job: Callable[[], tarn.Job]
) -> None:
    run, chance = tarn_run(job, parallelism=3, seed=seed), random.Random(seed)
    payments = [Payment(id, chance.choice("aaabc"), id % 4) for id in range(90)]
    for payment in payments:
        retried = chance.choice(payments[: payment.id + 1])
        for it in (payment, retried):
            run.send("pay-requests", it, key=None if job is by_function else it.card)
        if payment.id % 30 == 29:
            run.restart_as(job, parallelism=chance.randint(2, 4))
    lists = {it["card"]: it["ids"] for it in run.take("lists")}
    assert lists == {card: [it.id for it in payments if it.card == card] for card in "abc"}


def test_an_endpoint_cannot_be_both_ordered_and_unordered() -> None:
    with pytest.raises(tarn.PlanError, match="both order_by and unordered"):
        listing("card", order_by="card", unordered=True)


class Till(tarn.State):
    payments: int = 0


def count(id: object, till: Till) -> dict[str, object]:
    till.payments += 1
    return {"id": id, "payments": till.payments}


def shop(id_type: Any) -> tarn.Job:
    job = tarn.Job("shop")
    request: type[Any] = msgspec.defstruct("request", [("id", id_type)])
    job.serve("pay", request).map(lambda it: it.id).key_by(lambda _: 0).process(count).reply("pay")
    return job


CAPITALS = "ABCDEF00-0000-0000-0000-000000000000"
ID_TYPES = [
    (str, "as sent", CAPITALS),
    (NewType("Name", str), "as sent", CAPITALS),
    (str | int, "as sent", 7),
    (int, "as sent", 7),
    (UUID, "UUID", CAPITALS),
    (UUID | int, "UUID", CAPITALS),
    (float, "float", 7),
    (Decimal, "decimal", 7),
]


def test_an_upgrade_may_change_the_type_of_the_id_unless_either_rewrites_it() -> None:
    for (old, old_kind, id), (new, new_kind, _) in itertools.product(ID_TYPES, repeat=2):
        run = tarn.testing.TestRun(shop(old), faults=False)
        first = run.request("pay", {"id": id})
        if old_kind == new_kind:
            run.restart_as(shop(new))
            assert run.request("pay", {"id": id}) == first
        else:
            with pytest.raises(JobFailed, match="convert it in a map"):
                run.restart_as(shop(new))
        run.close()


def test_ids_of_a_plan_without_their_type_are_refused_only_if_the_new_type_rewrites_one() -> None:
    job = shop(UUID | int)
    heir = Succession(0, job._key_checks, {}, {}).heir("pay-admit", 0, {})
    for stored in (f'"{CAPITALS.lower()}"', "7", '"no UUID"'):
        heir.check_key(stored)
    with pytest.raises(TypeError, match=f'remembers the id "{CAPITALS}"'):
        heir.check_key(f'"{CAPITALS}"')
