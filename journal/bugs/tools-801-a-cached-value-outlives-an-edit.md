# tools-801: a cached value outlives an edit of its row

It is open, and came with the fix of [user-513](user-513-a-cached-property.md).

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** A card's state had the field `tier` and a `cached_property` that gave its limit. A savepoint's `tier` was changed to `blocked` and imported with its column `_exact`, as the manual advises. `tarn state` showed the new tier, but the stage still had the old limit and allowed the payment.
An upgrade that changes the property's code does the same: old keys kept a limit of 5,000, and new ones got 100. With a plain `property` both are right.

**Cause.** Cached values are now stored after an object's fields (`_of_fields` in `python/tarn/_layouts.py`). `Hint::mend` in `tarn-columns/src/python/mend.rs` copies those extra parts, even if a field has changed. No upgrade drops them, and neither a savepoint's columns nor `tarn state` shows them.

**The likely fix.** Keep cached values in records, which user-513 needs, and leave them out of state. Or drop them where a field is edited and where the code changes.

**Test.** `test_an_edited_row_does_not_keep_what_was_cached_before_the_edit` in [`test_known_issues_tools_8.py`](../../python/tests/test_known_issues_tools_8.py), which is expected to fail.
