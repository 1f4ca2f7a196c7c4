# A `datetime` with a named zone was exported as null

**Found by** the test of savepoints at dd40b911, beside [lifecycle-4](lifecycle-4-a-mend-erased-a-neighbour.md).

**Showed.** A savepoint's column had null for such a time, and for any list that held one. A query for blocked cards missed them.

**Cause.** The export knew only fixed offsets.

**Fix.** It finds the offset in Tarn's own copy of the zones' rules, by Python's meaning of `fold`. The `_exact` of such a row starts with a mark. A row without it is compared with what stored format 23 exported, so its null is not taken for a change.

**Cost.** dd40b911 refuses to import a row with the mark. It would otherwise take the instant for a change, and drop the zone.

**Test.** `test_a_time_with_a_named_zone_is_exported_as_its_instant`.
