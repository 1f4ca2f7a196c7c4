"""Open bugs of values, of what operators are shown and of formats; see docs/known-issues.md."""

import base64
import json
import struct
import subprocess
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
import tarn
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from known_issues import expect, known_issue, launch, running
from support import Launcher
from test_formats import read, registry

NOTES = """
from typing import Any
class Note(tarn.State):
    at: Any = None
def note(_: int, state: Note) -> list[str]:
    state.at = state.at or b"abc"
    return [type(state.at).__name__]
job = tarn.Job("notes")
job.source("in", int).key_by(lambda _: "a").process(note).sink("out")
"""


@known_issue("bytes under Any")
def test_bytes_under_any_that_are_set_to_what_is_shown_stay_bytes(tmp_path: Path) -> None:
    with launch(tmp_path, NOTES) as job:
        job.await_protection()
        job.send("in", 0)
        assert job.values("out", 1) == [["bytes"]]
        job.tarn("checkpoint")
        shown = json.loads(job.tarn("state", "note", "a"))["state"]["value"]
        job.tarn("state", "set", "note", "a", json.dumps(shown))
        job.send("in", 0)
        expect(job.values("out", 2)[1], ["bytes"], symptom=["str"])


ORDER = """syntax = "proto3";
message Order { map<string, string> tags = 1; message Item { int32 cents = 1; } message Note { string text = 1; } }"""
ITEM = """name: "order.proto" syntax: "proto3"
message_type { name: "Order" nested_type { name: "Item" field { name: "cents" number: 1 type: TYPE_INT32 } } }"""


@known_issue("nested types")
def test_a_nested_type_between_a_map_and_another_is_read() -> None:
    pool = descriptor_pool.DescriptorPool()
    pool.Add(text_format.Parse(ITEM, descriptor_pb2.FileDescriptorProto()))
    item: Any = message_factory.GetMessageClass(pool.FindMessageTypeByName("Order.Item"))
    # The indexes are 0 and 1, from a client that counts the map. A number in field 1 could be no `Note`.
    message = b"\0\0\0\0\1" + b"\4\0\2" + item(cents=5).SerializeToString()
    with registry(ORDER) as schemas:
        records, reasons = read(tarn.Protobuf(item, schemas), message)
    names_both = ["Order.Item" in it and "Order.Note" in it for it in reasons]
    expect((records, names_both), ([repr(item(cents=5))], []), symptom=([], [True]))


@known_issue("user-519")
def test_features_of_decimals_are_exact() -> None:
    job = tarn.Job("risk")
    amounts = job.source("in", Decimal).key_by(lambda _: "a")
    featured = amounts.features({"spent": tarn.Sum(lambda it: it)}, over=["1h"], name="card")
    featured.map(lambda it: it.features["spent_1h"] >= 1).sink("out")
    with running(job) as run:
        run.send("in", *["0.10"] * 10)
        run.step_until("out", 10)
        expect(run.take("out")[-1], True, symptom=False)


@known_issue("services-508")
def test_tail_prints_only_the_key_that_is_asked_for(tmp_path: Path) -> None:
    with launch(tmp_path, 'job = tarn.Job("copy"); job.source("in", int).sink("out")') as job:
        job.await_protection()
        keys = {it: base64.b64encode(struct.pack(">i", it)).decode() for it in (256, 65536)}
        job.tarn("send", "in", input="".join(json.dumps({"key_base64": keys[it], "value": it}) + "\n" for it in keys))
        job.lines("in", 2)
        shown = job.tarn("tail", "in", "--no-follow", "--key", "256").splitlines()
    expect(sorted(json.loads(it)["value"] for it in shown), [256], symptom=[256, 65536])


RULES = """CREATE TABLE t (card TEXT, n INT, fee DECIMAL(12, 2), at TIMESTAMP, WATERMARK FOR at AS at);
CREATE TABLE copies (card TEXT); INSERT INTO copies SELECT card FROM t;
CREATE TABLE o (spent DECIMAL(12, 2), before INT); INSERT INTO o SELECT
    sum(fee) OVER (PARTITION BY card, n ORDER BY at ROWS 9 PRECEDING) AS spent,
    lag(n) OVER (PARTITION BY card, n ORDER BY at) AS before FROM t;
CREATE TABLE w (cards BIGINT); INSERT INTO w SELECT count(DISTINCT n) AS kinds
    FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(at), INTERVAL '1' DAY)) GROUP BY card, window_start"""


@pytest.fixture(scope="module")
def rules(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Launcher]:
    folder = tmp_path_factory.mktemp("rules")
    (folder / "job.sql").write_text(RULES)
    with Launcher(folder, flags=["--parallelism=1", "--disk-reserve=1MiB", "--silence=1s"], program="job.sql") as job:
        job.await_protection()
        rows = [
            {"card": card, "n": -4321, "fee": 13.85, "at": f"2024-01-01 00:00:0{at}"} for at, card in enumerate("ab")
        ]
        job.tarn("send", "t", input="".join(json.dumps({"key": it["card"], "value": it}) + "\n" for it in rows))
        job.lines("o", 1)
        job.tarn("checkpoint")
        yield job


def state_in(job: Launcher, stage: str, key: str) -> str:
    done = subprocess.run(["tarn", "state", stage, key], env=job.variables, capture_output=True, text=True)
    return json.dumps(json.loads(done.stdout)["state"]) if done.returncode == 0 else done.stderr


@known_issue("sql-528")
def test_a_rule_passes_on_its_messages_keys(rules: Launcher) -> None:
    expect([json.loads(it).get("key") for it in rules.lines("copies", 2)], ["a", "b"], symptom=[None, None])


@known_issue("console-501")
def test_a_decimal_is_shown_with_its_scale(rules: Launcher) -> None:
    shown = state_in(rules, "o.spent", '["a",-4321]')
    expect(("13.85" in shown, "1385" in shown), (True, False), symptom=(False, True))


@known_issue("console-502")
def test_the_value_that_lag_holds_is_shown(rules: Launcher) -> None:
    shown = state_in(rules, "o.before", '["a",-4321]')
    expect(("-4321" in shown, "Nothing" in shown), (True, False), symptom=(False, True))


@known_issue("console-503")
def test_a_window_is_shown_with_its_columns_names(rules: Launcher) -> None:
    shown = state_in(rules, "w.windows", "a")
    expect(("kinds" in shown, "bincode_hex" in shown), (True, False), symptom=(False, True))


@known_issue("console-504")
def test_a_key_of_several_columns_may_be_typed_with_a_space(rules: Launcher) -> None:
    tight, spaced = (state_in(rules, "o.spent", it) for it in ['["a",-4321]', '["a", -4321]'])
    expect(spaced == tight, True, symptom=False)
