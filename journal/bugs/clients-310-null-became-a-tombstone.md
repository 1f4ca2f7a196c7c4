# clients-310: Python copies a value of JSON `null` as a tombstone

**Open.** It was found by the test of clients and connectors at 3acd9cf2.

**Shows.** A job that copies a topic with `WithMetadata(Json())` writes a tombstone for the four bytes `null`.

**Cause.** An `Envelope` has `None` for both.

**Turned down.** Making such a message undecodable, which would fail jobs that only read it. A further field of `Envelope` would mend it, but changes a class that jobs keep in state. That was not tried.

**Test.** `test_known_issues_a_value_of_null_...` in `python/tests/test_kafka_changes.py`, which is expected to fail.
