# admin-8: a table that gained a source which the job already read lacked its entries

**Found by** the test of the operator's tools at dd40b911.

**Showed.** `join_table(own)` became `join_table(own.union(shared))`, and never got what `shared` had read.

**Cause.** The plan did not say which sources fed a table.

**Fix.** It does, and such an upgrade is refused as one with a new table is.

**Cost.** A plan of dd40b911 does not say, so the upgrade to this release must not make that change too.

**Test.** `test_a_table_cannot_gain_a_source_that_has_been_read`, in `python/tests/test_changed_hints.py`.
