# boundary-twins: one row stood for two equal records that different tasks read

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** The files had one of two equal payments, which were in two partitions. Both were skipped.

**Cause.** A file does not say which partition a row was in, so each task has all the rows.

**Fix.** Only in part. A record that equals a row is set aside if it has no id, is within the lag of the files' end, the source has several tasks, and its message's key is none of its fields.
That takes a sign that equal records occur: equal rows in the files, or times in whole seconds. **For the second sign alone, a job without dead letters does not stop, and still loses the twin.** So does any job whose twins show neither sign, or are later than the lag.

**Turned down.** By reasoning: no rule within one task can be right, since a task sees the same input whether or not another reads a twin. A cure needs a shuffle by the record's hash, and so another plan for every job that may start from a backfill.
Having one task read all partitions would bound the job by one core. Stopping on whole seconds alone would stop ordinary streams of readings that have no twins.

**Cost.** Such a job gets dead letters for records that were rightly skipped. `--until` avoids them.

**Test.** `equal_records_that_different_tasks_may_read_are_set_aside`. What is left is expected to fail: `one_row_stands_for_only_one_of_two_equal_records_that_different_tasks_read`.
