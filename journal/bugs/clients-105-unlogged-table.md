# clients-105: a crash of PostgreSQL emptied an `UNLOGGED` table unnoticed

**Found by** the test of clients and connectors at dd40b911, and as admin-6 by that of the operator's tools.

**Showed.** Only the rows from after the crash were left, with no warning.

**Cause.** `tarn_sinks` is logged, and survived.

**Fix.** An unlogged or foreign table is refused, also as a partition or behind a view, at the start and in each commit.

**Cost.** A query of the catalog in each commit.

**Test.** `a_table_that_cannot_keep_the_promises_...` in `tarn-connectors/tests/postgres/errors.rs`.
