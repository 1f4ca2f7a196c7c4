# Four Python values are changed on their way out

It is [fixed](clients-109-changed-python-times.md). It was found by the test of clients and connectors at dd40b911.

**Promise.** A value arrives unchanged, or is set aside.

**Trigger.** Any of these values.

1. Write `numpy.timedelta64(5_000_000_000, 'ns')` to an `interval`. It becomes 1,388,888 hours.
2. Write `time(12, tzinfo=ZoneInfo('Asia/Tokyo'))` to a `timetz`. It becomes `12:00:00+00`.
3. Write `[[], []]` to a `jsonb[]`. It becomes `{}`, in Rust too.
4. Write `datetime(1910, 1, 1, tzinfo=ZoneInfo('Europe/Moscow'))` to a JSON sink. Its +02:30:17 becomes +02:30.

None gave a warning.

**Cause,** by reading. NumPy converts nanoseconds to a bare `int`. That `time` has no `utcoffset()`, so python/tarn/_json.py drops its zone. The server takes inner lists for dimensions. `ODD_OFFSET` misses an offset that rounds to a quarter of an hour.

**Test.** `test_a_value_arrives_unchanged_or_is_set_aside` in [test_postgres.py](../../python/tests/test_postgres.py) has the first and the third. A list in a `jsonb[]` is now sent as an element.
