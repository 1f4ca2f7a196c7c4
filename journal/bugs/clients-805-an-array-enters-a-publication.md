# clients-805: a large array is null in a row that enters a filtered publication

This bug is open.

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** The publication had `WHERE (active)`, and the table had a replica identity `USING INDEX` on its key and that column. A row was inserted with `active` false and a `float8[]` of 1,536 numbers, and an update then set `active`.
The job's row had `None` for the array, with no warning. With `REPLICA IDENTITY FULL` the row was right.

**Cause.** PostgreSQL turns that update into an insert, and leaves out its unchanged large columns. The fix of [tables-702](tables-702-a-placeholder-in-an-insert.md) looks for placeholders there, but Debezium writes a null for [some types](clients-502-a-large-array-became-null.md).
The message is the same as that of an insert with a true null, and the job has no earlier row.

**No fix is possible** in the job. To stop at each insert with a null array would refuse most tables that have one. The manual now asks for `REPLICA IDENTITY FULL` wherever a publication has a filter.

**Test.** None yet. No rule can tell the two messages apart, so only the steps above show it.
