# postgres-108: a row could not leave out a column whose domain is `NOT NULL`

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** All 20 rows were refused.

**Cause.** `json_populate_record` checks the domains of absent fields if it starts from null.

**Fix.** It starts from a row of nulls.

**Cost.** None.

**Test.** `columns_that_an_upsert_leaves_out_...` in `tarn-connectors/tests/postgres/values.rs`.
