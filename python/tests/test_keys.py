"""The bytes that keys have in messages."""

import enum
from functools import partial
from typing import Any, Literal
from uuid import UUID

import pytest
import tarn
from support import Start


class Tender(enum.StrEnum):
    EUR = "eur"


STANDARD: list[tuple[Any, bytes]] = [
    (42, b"\0\0\0\0\0\0\0\x2a"),
    (-2, b"\xff" * 7 + b"\xfe"),
    (-2.0, b"\xc0" + b"\0" * 7),
    (True, b"\x01"),
    ("größe", "größe".encode()),
    (b"\xff\0", b"\xff\0"),
    (UUID(int=0xAB << 120 | 1), b"ab000000-0000-0000-0000-000000000001"),
]
OTHERS: list[tuple[Any, bytes | None]] = [(None, None), (Tender.EUR, b"eur"), (("a", 1), b'["a",1]')]
KEYS = [key for key, _ in STANDARD + OTHERS]


def keyed(key_encoding: Literal["little-endian"] | None = None) -> tarn.Job:
    job = tarn.Job("keyed", dead_letters="failed", key_encoding=key_encoding)
    job.source("in", tuple[int, int]).key_by(lambda it: KEYS[it[0]]).map(lambda it: 1 / it[1]).sink("out")
    return job


def test_messages_and_dead_letters_have_the_keys_of_kafkas_serializers(tarn_run: Start) -> None:
    run = tarn_run(keyed)
    for index, (_, expected) in enumerate(STANDARD + OTHERS):
        run.send("in", (index, 0), (index, 1))
        assert [it.key for stream in ("out", "failed") for it in run.take_messages(stream)] == [expected] * 2


def test_a_job_can_ask_for_little_endian_keys(tarn_run: Start) -> None:
    run = tarn_run(partial(keyed, "little-endian"))
    for index, expected in [(0, (42).to_bytes(8, "little")), (2, b"-2.0"), (len(STANDARD), b"null")]:
        run.send("in", (index, 1))
        assert run.take_messages("out")[0].key == expected


def test_such_keys_are_read_back() -> None:
    assert [tarn.KafkaKey(type(key)).decode(written) for key, written in STANDARD] == KEYS[: len(STANDARD)]
    assert tarn.KafkaKey(int).decode(b"\0\0\1\2") == 258
    with pytest.raises(ValueError, match="3 bytes are not an integer"):
        tarn.KafkaKey(int).decode(b"258")
    with pytest.raises(tarn.PlanError, match="no serializer"):
        tarn.KafkaKey(tuple)
