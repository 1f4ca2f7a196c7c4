# guards-802: no edit of a row is imported if it has cached a part of itself

This bug is open. It came with the fix of [tools-801](tools-801-a-cached-value-outlives-an-edit.md).

**Found by** a reading of the code and a test of a Python job on the real programs, at 1e43b01c.

**Showed.** A card's state had a `cached_property` that gave `self.payments[0]`. Another field, `tier`, was changed in a savepoint. The import was refused, since the row "held one object in several places, which now differ or have moved". The second place is the cached value, which no column shows. Nothing was changed.
[The manual](../../docs/python.md) says that such a value is computed again if its object is edited. With a plain `property` the import goes through.

**Cause.** `put_without_cached` in `tarn-columns/src/python/mend.rs` removes the entry, which is one end of a repeat. `with_repeats_of` in `tarn-plan/src/python_values/sharing.rs` then misses that end.

**The likely fix.** Drop the repeats that lie in a removed entry. If an object's first place was there, its next place becomes the first.

**Test.** [`test_known_issues_cached_values_8.py`](../../python/tests/test_known_issues_cached_values_8.py).
