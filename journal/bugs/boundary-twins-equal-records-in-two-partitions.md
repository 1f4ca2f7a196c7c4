# boundary-twins: one row stood for two equal records that different tasks read

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** The files had one of two equal payments, which were in two partitions. Both were skipped.

**Cause.** A file does not say which partition a row was in, so each task has all the rows.

**Fix.** Only in part. A record that equals a row is set aside if it has no id, is within the lag of the files' end, the source has several tasks, and its message's key is none of its fields.
That takes a sign that equal records occur: equal rows in the files, or times in whole seconds. A job without dead letters stops. **A job whose twins show neither sign, or are later than the lag, still loses one.**

**Turned down.** By reasoning: no rule within one task can be right, since a task sees the same input whether or not another reads a twin. A cure needs a shuffle by the record's hash, and so another plan for every job that may start from a backfill.
Having one task read all partitions would bound the job by one core. Matching the whole stream before the job starts would miss what is sent afterwards. Claiming each row in the control store would make steps wait for that store. None of these was built.
A row with no id whose text differs from its record's looks exactly like another record, so no rule can find it.

**Cost.** Such a job gets dead letters, or stops, for records that were rightly skipped. That includes readings with no id and no key, in whole seconds. `--until` avoids it.

**Test.** `equal_records_that_different_tasks_may_read_are_set_aside`. What is left is expected to fail: `one_row_stands_for_only_one_of_two_equal_records_that_different_tasks_read`.
