"""An upgrade keeps what was stored within reach of the new code, or is refused."""

import dataclasses
import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, TypedDict

import pytest
import tarn
import typing_extensions
from known_issues import known_issue, no_failure, running
from tarn.testing import JobFailed


class Pair(NamedTuple):
    number: int


class Fields(TypedDict):
    number: str


@dataclasses.dataclass(frozen=True)
class Card:
    number: int


# A hint, and what makes a value of a number.
Kind = tuple[Any, Callable[[int], Any]]
Build = Callable[[tarn.Job, Kind], tarn.Stream[Any]]

KEYS: list[Kind] = [(int, int), (str, str), (tuple[int, str], lambda it: (it, "a")), (Card, Card)]
VALUES: list[Kind] = [
    *KEYS,
    (list[int], lambda it: [it]),
    (list[str] | None, lambda it: [str(it)]),
    (dict[str, int], lambda it: {"number": it}),
    (Fields, lambda it: {"number": str(it)}),
    (Pair, Pair),
]
generic: Any = {"list": list, "tuple": tuple, "List": tarn.ListState, "Map": tarn.MapState}


def hinted(function: Any, **hints: Any) -> Any:
    function.__annotations__ = hints
    return function


def numbers(job: tarn.Job) -> tarn.Stream[int]:
    return job.source("in", int).key_by(lambda _: "a")


def counted(keyed: tarn.Stream[int]) -> tarn.Stream[Any]:
    def count(_: int, seen: list[int]) -> bool:
        seen.append(0)
        return len(seen) > 1

    return keyed.process(count)


# Each of these gives whether it has found the value that an earlier record stored.


def in_key(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    return counted(job.source("in", int).key_by(hinted(lambda it: kind[1](it), **{"return": kind[0]})))


def in_unhinted_key(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    return counted(job.source("in", int).map(lambda it: kind[1](it)).key_by(lambda it: it))


def in_state(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    keep = hinted(lambda it, seen: (kind[1](it) in seen, seen.append(kind[1](it)))[0], seen=generic["list"][kind[0]])
    return numbers(job).process(keep, name="keep")


def in_list(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    seen = generic["List"][kind[0]]("changed-hints")
    keep = hinted(lambda it, _: (kind[1](it) in list(seen), seen.append(kind[1](it)))[0], _=None)
    return numbers(job).process(keep, name="keep")


def in_map(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    seen = generic["Map"][kind[0], int]("changed-hints")
    keep = hinted(lambda it, _: (kind[1](it) in seen, seen.update({kind[1](it): 0}))[0], _=None)
    return numbers(job).process(keep, name="keep")


def in_unhinted_map(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    return in_map(job, (Any, kind[1]))


def changes(job: tarn.Job, key: Kind, value: Kind) -> Any:
    pair = hinted(lambda it: (key[1](it), value[1](it)), **{"return": generic["tuple"][key[0], value[0]]})
    return job.source("changes", int).map(pair)


def in_broadcast_key(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    entries = changes(job, kind, (int, int)).broadcast("all")
    return numbers(job).process_with_broadcast(
        entries, hinted(lambda it, _, all: kind[1](it) in all, _=None), name="ask"
    )


def in_unhinted_broadcast_key(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    return in_broadcast_key(job, (Any, kind[1]))


def in_broadcast(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    entries = changes(job, (int, int), kind).broadcast("all")
    ask = hinted(lambda it, _, all: all[it] == kind[1](it), _=None)
    return numbers(job).process_with_broadcast(entries, ask, name="ask")


def in_table(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
    table = changes(job, (str, lambda _: "a"), kind)
    return numbers(job).join_table(table, lambda it, value: value == kind[1](it), name="ask")


def is_found(build: Build, old: Kind, new: Kind, parallelism: int = 1, version: int = 2) -> bool:
    jobs = [tarn.Job("cards", version=it, dead_letters="failed") for it in (1, version)]
    for job, kind in zip(jobs, (old, new), strict=True):
        build(job, kind).sink("out")
        if job is jobs[0]:
            # A collection's hint is that of its latest declaration, so this comes before the next version's.
            first = running(job)
    with first as run:
        if build in (in_broadcast, in_broadcast_key, in_unhinted_broadcast_key, in_table):
            run.send("changes", 7)
        run.send("in", 7)
        run.take("out")
        run.restart_as(jobs[1], parallelism=parallelism)
        run.send("in", 7)
        return run.take("out") == [True]


@pytest.mark.parametrize(
    ("build", "kinds"),
    [
        *((it, KEYS) for it in (in_key, in_unhinted_key, in_map, in_unhinted_map, in_broadcast_key)),
        (in_unhinted_broadcast_key, KEYS),
        *((it, VALUES) for it in (in_state, in_list, in_broadcast, in_table)),
    ],
)
def test_another_type_is_refused_and_the_same_is_found(build: Build, kinds: list[Kind]) -> None:
    for number, (old, new) in enumerate(itertools.pairwise([*kinds, kinds[0]])):
        assert is_found(build, old, old, parallelism=1 + number % 3)
        with pytest.raises(JobFailed, match=r"is now|are now of type|first key is of type"):
            is_found(build, old, new)


@pytest.mark.parametrize("build", [in_unhinted_key, in_unhinted_map, in_unhinted_broadcast_key])
def test_another_type_of_key_is_refused_at_the_same_version(build: Build) -> None:
    assert is_found(build, KEYS[0], KEYS[0], version=1)
    with pytest.raises(JobFailed, match="first key is of type str"):
        is_found(build, KEYS[0], KEYS[1], version=1)


@pytest.mark.parametrize("has_fallback", [False, True])
def test_a_key_that_is_only_looked_for_is_checked_too(has_fallback: bool) -> None:
    limits = generic["Map"]("only-looked-for")

    def store(card: int, _: None) -> None:
        limits[card] = 50

    def ask(card: int, _: None) -> list[Any]:
        return [limits.get(str(card)) or (has_fallback and limits.get(card))]

    old, new = tarn.Job("cards", version=1), tarn.Job("cards", version=2)
    numbers(old).process(store, name="limit").sink("out")
    numbers(new).process(ask, name="limit").sink("out")
    with running(old) as run:
        run.send("in", 7)
        run.restart_as(new)
        run.send("in", 7)
        if has_fallback:
            assert run.take("out") == [[50]]
        else:
            with pytest.raises(JobFailed, match="first key is of type str"):
                run.step()


@pytest.mark.parametrize("build", [in_key, in_map, in_broadcast_key, in_state, in_list, in_broadcast, in_table])
@pytest.mark.parametrize("kind", [(float, int), (int, bool), (str, int)])
def test_a_hint_that_has_not_changed_need_not_be_true(build: Build, kind: Kind) -> None:
    assert is_found(build, kind, kind)


@pytest.mark.parametrize("wider", [Sequence[float], list[int | str], list[Any] | Mapping[int, int], Any])
def test_a_hint_may_change_if_the_values_still_fit(wider: Any) -> None:
    assert is_found(in_state, (list[int], lambda it: [it]), (wider, lambda it: [it]))


def test_a_field_is_held_against_its_own_hint_only_if_that_has_changed() -> None:
    old = dataclasses.make_dataclass("Terminal", [("number", int), ("note", str)])
    kind: Kind = old, lambda it: old(it, None)

    def build_with(hint: Any) -> Build:
        def build(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
            old.__annotations__["number"] = int if job.version == 1 else hint
            return in_state(job, kind)

        return build

    assert is_found(build_with(int | None), kind, kind)
    with pytest.raises(JobFailed, match=r"Terminal\.number has a"):
        is_found(build_with(str), kind, kind)


def test_a_table_cannot_gain_a_source_that_has_been_read() -> None:
    def build(version: int) -> tarn.Job:
        job = tarn.Job("cards", version=version)
        own, shared = (job.source(it, tarn.Changelog(tarn.Text(), tarn.Json(int))) for it in ("own", "shared"))
        cards = job.source("in", str).key_by(lambda it: it)
        first = cards.join_table(own if version == 1 else own.union(shared), lambda _, it: [it], name="one")
        first.join_table(shared, lambda one, it: [*one, it], name="two").sink("out")
        return job

    with running(build(1)) as run, pytest.raises(JobFailed, match='never get what source "read-shared"'):
        run.restart_as(build(2))


def test_a_default_is_still_compared_once_its_change_is_left_out() -> None:
    def build(version: int) -> tarn.Job:
        job = tarn.Job("cards", version=version)
        numbers(job).process(lambda _, card: card["limit"], state=lambda: {"limit": version}, name="judge").sink("out")
        return job

    second = build(2)
    second.change_default("judge", since=2)
    with running(build(1)) as run:
        run.restart_as(second)
        with pytest.raises(JobFailed, match=r"the default of state\.limit has changed"):
            run.restart_as(build(3))


def test_an_upgrade_may_drop_on_timer_only_once_its_timers_have_fired() -> None:
    def hold(_: int, __: None, cx: tarn.Context) -> None:
        cx.set_timer(8)

    old, new = tarn.Job("cards", version=1), tarn.Job("cards", version=2)
    numbers(old).process(hold, on_timer=lambda _: "released").sink("out")
    numbers(new).process(hold).sink("out")
    with running(old) as run, pytest.raises(JobFailed, match="no function for them"):
        run.send("in", 7)
        run.restart_as(new)
    with running(old) as run:
        run.send("in", 7)
        run.advance(60)
        assert run.take("out") == ["released"]
        run.restart_as(new)


def orders(version: int, key: Callable[[Any], object]) -> tarn.Job:
    job = tarn.Job("orders", version=version)
    counted(job.source("in", int).key_by(key).union(job.source("other", int).key_by(lambda it: it))).sink("out")
    return job


def test_an_unhinted_key_may_lack_a_part_that_the_stored_ones_have() -> None:
    with running(orders(1, lambda it: ("shop", it or None))) as run:
        run.send("in", 7)
        run.restart_as(orders(2, lambda it: ("shop", it or None)))
        run.send("in", 0)
        assert run.take("out") == [False, False]


@pytest.mark.parametrize("stream", ["in", "other"])
def test_neither_a_missing_key_nor_another_input_vouches_for_a_changed_one(stream: str) -> None:
    with running(orders(1, lambda it: it or None)) as run:
        run.send("in", 7)
        run.restart_as(orders(2, lambda it: str(it) if it else None))
        run.send(stream, 0)
        run.step()
        run.send("in", 7)
        with pytest.raises(JobFailed, match="first key is of type str"):
            run.step()


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ((tuple[int | None], lambda it: (it,)), (tuple[str | None], lambda it: (str(it),))),
        ((tuple[int, ...], lambda it: (it,)), (tuple[str, ...], lambda it: (str(it),))),
        ((tuple[bool, ...], lambda _: (True,)), (tuple[int, ...], lambda _: (1,))),
        ((Any, Pair), (Any, lambda it: Pair._make([str(it)]))),
    ],
)
def test_another_type_within_a_key_is_refused(old: Kind, new: Kind) -> None:
    with pytest.raises(JobFailed, match=r"is now|first key is of type"):
        is_found(in_key, old, new)


class Extended(typing_extensions.TypedDict):
    number: int


def test_any_typed_dict_is_a_dict() -> None:
    assert is_found(in_state, (dict, lambda it: {"number": it}), (Extended, lambda it: {"number": it}))


def test_a_record_that_waits_must_fit_its_changed_hint() -> None:
    def waiting(job: tarn.Job, kind: Kind) -> tarn.Stream[Any]:
        records = numbers(job).map(hinted(lambda it: kind[1](it), **{"return": kind[0]}))
        return records.reorder(lambda _: job.version, first=0, name="wait")

    with pytest.raises(JobFailed, match="a record that waits in it does not fit"):
        is_found(waiting, (int, int), (str, str))


def test_unchanged_code_may_make_a_key_of_a_type_that_it_has_yet_to_store() -> None:
    job = orders(1, lambda it: it or "guest")
    with running(job) as run:
        run.send("in", 7)
        run.restart_as(job)
        run.send("in", 0)
        assert run.take("out") == [False, False]


@known_issue("mixed keys")
def test_so_may_a_later_version() -> None:
    with running(orders(1, lambda it: it or "guest")) as run, no_failure(symptom="first key is of type str"):
        run.send("in", 7)
        run.restart_as(orders(2, lambda it: it or "guest"))
        run.send("in", 0)
        assert run.take("out") == [False, False]
