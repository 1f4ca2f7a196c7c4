# `omit_defaults` changes a row's values

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** postgres.md: "A record's fields go in the columns that have their names".

**Trigger.** A Python record with `omit_defaults=True` goes to a table.

1. Create `cards (id int, cents int, active bool DEFAULT true)`.
2. Write `Card(id=1, cents=0, active=False)`, where the last two are the class's defaults.

The row was `(1, NULL, true)`.

**Cause,** by reading. python/tarn/_json.py lets msgspec leave the fields out. `fields_of` avoids that for Protobuf.

**Test.** It is marked `clients-107` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
