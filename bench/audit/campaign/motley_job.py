"""Motley in Python. Beside each item go values that JSON cannot carry, and a stage fails if one comes back otherwise."""

import argparse
from collections import Counter, OrderedDict, deque
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from enum import Enum
from typing import Any, NamedTuple
from uuid import UUID

import tarn


class Side(Enum):
    left = 1
    right = 2


class Point(NamedTuple):
    x: float
    y: bytes


class Last(tarn.State):
    n: int = 0
    item: Any = None
    oddities: Any = None


class Tally(tarn.State):
    counts: Any = None


ALIKE, EARLIER = tarn.MapState("alike"), tarn.MapState("earlier")


def oddities(item):
    seq, tags = item["seq"], item["tags"]
    moment = datetime(1969, 12, 31, 23, 59, 59, seq, timezone(timedelta(minutes=seq % 600 + 1)))
    times = [moment, moment.replace(tzinfo=None), moment.timetz(), date(1, 1, 1) + timedelta(seq), timedelta(microseconds=-seq)]
    numbers = [Decimal(f"{seq}.500"), Decimal("-0"), float("nan"), float("-inf"), -(seq**30), True, UUID(int=item["wide"][1])]
    collections = [deque(tags, 7), Counter(tags), OrderedDict.fromkeys(tags), {(seq, None): (), 1.5: [], b"": {}}]
    return times, numbers, collections, Side[item["side"]], Point(item["reals"][0], item["letter"].encode())


def check(item, found):
    assert item is None or repr(found) == repr(oddities(item)), f"{found} is not {oddities(item)}"


def chain(pair, last: Last):
    item, found = pair
    check(item, found)
    check(last.item, last.oddities)
    tags = tuple(sorted(item["tags"]))
    echo = dict(n=last.n + 1, item=item, before=last.item, alike=ALIKE.get(tags))
    ALIKE[tags], last.n, last.item, last.oddities = item, last.n + 1, item, found
    return echo, found


def tags_key(pair):
    """Equal keys, in several forms."""
    item = pair[0]["item"]
    moment = datetime(2030, 1, 1, tzinfo=UTC).astimezone(timezone(timedelta(hours=item["seq"] % 5)))
    return tuple(sorted(item["tags"])), Decimal("1." + "0" * (item["seq"] % 3)), moment


def tally(pair, state: Tally):
    echo, found = pair
    check(echo["item"], found)
    state.counts = (state.counts or Counter()) + Counter([echo["item"]["key"]])
    earlier, EARLIER[0] = EARLIER.get(0), echo["item"]
    return dict(m=state.counts.total(), echo=echo, tally=dict(state.counts), earlier=earlier)


def motley(arguments):
    job = tarn.Job(arguments.prefix + "motley")
    def source(side):
        items = job.source(arguments.prefix + side, dict, name=f"read-{side}")
        return items.map(lambda it: (it, oddities(it)), name=f"add-{side}").key_by(lambda pair: pair[0]["key"])
    source("left").union(source("right")).process(chain).key_by(tags_key).process(tally).sink(arguments.prefix + "rows")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", default="")
    tarn.main(motley, parser)
