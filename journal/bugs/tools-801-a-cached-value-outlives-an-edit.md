# tools-801: a cached value outlives an edit of its row

It came with the fix of [user-513](user-513-a-cached-property.md).

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** A card's state had the field `tier` and a `cached_property` that gave its limit. A savepoint's `tier` was changed to `blocked` and imported with its column `_exact`, as the manual advises. `tarn state` showed the new tier, but the stage still had the old limit and allowed the payment.
An upgrade that changes the property's code does the same: old keys kept a limit of 5,000, and new ones got 100. With a plain `property` both are right.

**Cause.** Cached values are now stored after an object's fields (`_of_fields` in `python/tarn/_layouts.py`). `Hint::mend` in `tarn-columns/src/python/mend.rs` copies those extra parts, even if a field has changed. No upgrade drops them, and neither a savepoint's columns nor `tarn state` shows them.

**Fix.** A cached value is stored under a label that has the job's version, and only that version reads it back. An edit of an object, or of anything in it, drops the entries with such a label.

| option | verdict |
| --- | --- |
| Keep cached values in records, and never in state | A payment that a stage keeps in its state would get two case ids again, with no upgrade at all |
| Label them with a hash of the property's code | That misses the helpers and constants that it uses |
| Label them with the job's version | Chosen. A job must raise that whenever a stage would give other output |

**Test.** [`test_cached_values.py`](../../python/tests/test_cached_values.py).

**Cost.** About 13 bytes for each cached value. After any upgrade each is computed again, as at f3504233, even in a record that waits. So an id that must last belongs in a field.
