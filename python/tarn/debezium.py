"""A database's table, from the changes that Debezium writes. `docs/debezium.md` has the rest."""

from collections.abc import Iterable
from typing import Generic, Literal, TypeVar

from tarn import _native
from tarn.formats import Json
from tarn.schemas import SchemaRegistry

K = TypeVar("K")
V = TypeVar("V")


class Debezium(Generic[K, V]):
    """A source's format that gives each key and its new row, or `None` if the row is gone, for `Stream.join_table`.

    If the source has `time="time_us"`, it gives `Change`s with the times of their commits, for `Stream.join_as_of`.

    `key_type` is that of the primary key's column, or a tuple for several. `row_type` takes columns by name, as it would
    from a file, so a backfill reads a plain export of the table. A timed source finds each exported row's time in the
    column `export_time`.

    The messages are in Avro if there is a `registry`, and otherwise in JSON. If that has no schemas, `columns` lists those
    that Debezium encodes, with their types in the database, as in `"credit numeric(12, 2), born date"`. It may be empty.
    A column that older rows lack ends with `added`, as in `"born date added"`, unless `row_type` has a field for it.

    A row that does not fit stops the job. If the job has dead letters, it becomes one, and its key is deleted. `skip` has
    the partition and offset of each message that has stopped the job, and is to be passed over.

    `tables` says whether the topic has one table, whatever names that has had, or several that are routed to it. Without
    it, a truncation stops the job if it is in doubt which is so.
    """

    def __init__(
        self,
        key_type: type[K],
        row_type: type[V],
        *,
        registry: SchemaRegistry | None = None,
        columns: str | None = None,
        export_time: str = "timestamp",
        skip: Iterable[tuple[int, int]] = (),
        tables: Literal["one", "several"] | None = None,
    ) -> None:
        if registry is not None and columns is not None:
            raise _native.PlanError("Avro has the types of all columns, so give Debezium either registry or columns")
        self.key_type, self.row_type = key_type, row_type
        keys, rows = Json(key_type)._reader(), Json(row_type)._reader()
        self._native = _native.Debezium(
            keys, rows, registry._native if registry else None, columns, export_time, list(skip), tables
        )
