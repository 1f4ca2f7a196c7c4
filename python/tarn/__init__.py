"""Exactly-once stream processing that recovers in moments.

A job reads streams, passes their records through named stages, and writes streams. Start at `Job`, and go on to
`Stream`. `docs/python.md` in Tarn's repository has the rest.

After a crash, a standby runs the last moments again and must make the same output. So a stage may depend only on its
record, its state and its `Context`. Inside a stage `time.time`, `random` and `uuid.uuid4` answer from that context.
"""

from tarn import _ambient
from tarn._ambient import unchecked
from tarn._errors import NotRepeatable
from tarn._native import PlanError
from tarn.context import Context, ListState, MapState, Timer, ValueState
from tarn.debezium import Debezium
from tarn.features import Count, Distinct, Feature, Featured, Max, Mean, Min, Quantile, Sum
from tarn.formats import Changelog, Format, Json, KafkaKey, Raw, Text, TimedChangelog, WithMetadata
from tarn.job import Job, main
from tarn.lookups import NOT_ASKED, TIMED_OUT, Http, Refusal, Request, Unanswered
from tarn.models import Model
from tarn.records import NULL, Change, Envelope, Joined, Null, Record, Rejected, Rolling, State, Totals, Window
from tarn.schemas import Avro, Protobuf, SchemaRegistry
from tarn.stream import Broadcast, Stream

__all__ = [
    "NOT_ASKED",
    "NULL",
    "TIMED_OUT",
    "Avro",
    "Broadcast",
    "Change",
    "Changelog",
    "Context",
    "Count",
    "Debezium",
    "Distinct",
    "Envelope",
    "Feature",
    "Featured",
    "Format",
    "Http",
    "Job",
    "Joined",
    "Json",
    "KafkaKey",
    "ListState",
    "MapState",
    "Max",
    "Mean",
    "Min",
    "Model",
    "NotRepeatable",
    "Null",
    "PlanError",
    "Protobuf",
    "Quantile",
    "Raw",
    "Record",
    "Refusal",
    "Rejected",
    "Request",
    "Rolling",
    "SchemaRegistry",
    "State",
    "Stream",
    "Sum",
    "Text",
    "TimedChangelog",
    "Timer",
    "Totals",
    "Unanswered",
    "ValueState",
    "Window",
    "WithMetadata",
    "main",
    "unchecked",
]

_ambient.install()
