# clients-310: Python copies a value of JSON `null` as a tombstone (and fixes-903)

**Open.** It was found by the test of clients and connectors at 3acd9cf2.

**Shows.** A job that copies a topic with `WithMetadata(Json())` writes a tombstone for the four bytes `null`.

**Cause.** An `Envelope` has `None` for both.

**A fix was built and undone.** In 1b2ca30d such a message was a subclass of `Envelope`, whose `None` a sink gave to its format. The copy was then right, also across a `key_by` and in state.
The test of that fix found fixes-903: the class outlasts a job's own `message.value = None` and `msgspec.structs.replace`. Such a job follows the manual, but no longer deleted the key, or failed if its sink's format has no null.

**Why no mark on the envelope will do.** A job that copies the message and one that replaces its value by `None` hand the sink equal envelopes, with any further field too. Only another value than `None` for a null would part them, and that breaks the jobs that only read it. So would making the message undecodable.

**Tests.** `test_known_issues_a_value_of_null_...` in `python/tests/test_kafka_changes.py`, which is expected to fail. For fixes-903, `test_a_job_can_make_a_tombstone_...` in `python/tests/test_formats.py`.
