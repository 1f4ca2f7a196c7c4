# A named tuple cannot be written to a table

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** `tarn.Record`: "Dataclasses and named tuples work too".

**Trigger.** A stage gives a `typing.NamedTuple` to `sink_to_table`.

1. Create `sales (cents int)`.
2. Write `Sale(cents=5)`, a named tuple.

It was a dead letter: "it has no named fields".

**Cause,** by reading. python/tarn/_json.py makes a list of it.

**Test.** It is marked `clients-112` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
