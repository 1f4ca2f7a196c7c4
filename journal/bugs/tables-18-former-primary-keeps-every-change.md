# tables-18: a primary that had traded places could keep every later broadcast value

**Showed.** By reading, in the review of [tables-8](tables-8-large-broadcast-state.md), whose fix caused it, and then in the test. No answer was wrong.

**Cause.** A map's newest version is a list of changes to an older one until it is read (`operators/versions.rs`). A primary leaves it so if its last step had a record and then the deletion of
the entry in the last row. As a standby it never read the map, so each change made the list longer.

**Fix.** A mirror reads its map before it changes it.

**Test.** `a_former_primary_frees_the_broadcast_values_that_are_replaced`. Without the fix, it finds one more value alive after each change.

**Cost.** None.

**Checked.** By an independent reading: the former primary's stages are dropped before its mirror reads the map, so no older version is left to keep changes alive.
