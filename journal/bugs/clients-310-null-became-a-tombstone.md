# clients-310: Python copied a value of JSON `null` as a tombstone

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** A job that copied a topic with `WithMetadata(Json())` wrote a tombstone for the four bytes `null`.

**Cause.** An `Envelope` had `None` for both.

**Fix.** A message whose format decodes it as `None` is a `NullEnvelope`, a subclass with the same fields. A sink gives its `None` to the format. The class crosses a `key_by` and is kept in state like any other.

**Turned down.** Making such a message undecodable, which would fail jobs that only read it. A further field of `Envelope`, which changes a class that jobs keep in state.

**Cost.** `msgspec.structs.replace(it, value=None)` keeps the class, so it makes no tombstone of such a message. A new `Envelope` with its `None` is still one, as documented.

**Test.** `test_a_value_of_null_is_not_copied_as_a_tombstone` in `python/tests/test_kafka_changes.py`, and `test_a_null_is_no_tombstone_...` in `python/tests/test_formats.py`.
