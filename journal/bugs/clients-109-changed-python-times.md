# clients-109: Python changed times on their way out

**Found by** the test of clients and connectors at dd40b911.

**Showed.** `numpy.timedelta64(5_000_000_000, 'ns')` became 1,388,888 hours in an `interval`. Noon in `Asia/Tokyo` became `12:00:00+00` in a `timetz`. In JSON, the offset +02:30:17 became +02:30.

**Cause.** NumPy gives a bare `int` for nanoseconds, months and far dates. A `time` with a named zone has no offset, so msgspec drops the zone. The search for odd offsets missed those that round to a quarter of an hour.

**Fix.** `_numpy.to_python` gives Python's time or refuses, for JSON, rows, Avro, records and state. A key keeps its former bytes, so that its state is found. JSON and rows refuse a zone with no offset, and JSON checks every time, as a dictionary's key too. A dead letter shows such times in full.

**Cost.** JSON of five fields with a time takes 4.3 µs, and took 1.2 to 1.5, by `timeit` on a busy machine.

**Test.** `test_a_json_sink_changes_no_time`, `test_a_row_changes_no_time` and `test_numpys_time_is_still_one_after_a_shuffle`.
