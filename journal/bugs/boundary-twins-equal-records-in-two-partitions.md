# boundary-twins: one row stood for two equal records that different tasks read

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** The files had one of two equal payments, which were in two partitions. Both were skipped.

**Cause.** A file does not say which partition a row was in, so each task has all the rows.

**Fix.** A record that equals a row is set aside if it has no id, the source has several tasks, its message's key is none of its fields, and `--until` has not vouched for it. A job without dead letters stops. The backfill says so before it reads its rows.

**Wrong guess.** At first that took a sign that equal records occur, such as equal rows or whole seconds, and a time within the lag of the files' end. Twins that showed neither were still lost.

**Turned down.** By reasoning: no rule within one task can be right, since a task sees the same input whether or not another reads a twin. A cure needs a shuffle by the record's hash, and so another plan for every job that may start from a backfill.
Having one task read all partitions would bound the job by one core. Matching the whole stream before the job starts would miss what is sent afterwards. Claiming each row in the control store would make steps wait for that store. None of these was built.
A row with no id whose text differs from its record's looks exactly like another record, so no rule can find it.

**Cost.** Such a job gets dead letters, or stops, for records that were rightly skipped. That includes any stream with no id and no key, even with exact times or with one partition. `--until` avoids it, and so does a parallelism of 1.

**Test.** `equal_records_that_different_tasks_may_read_are_set_aside`, and `test_one_row_does_not_stand_for_two_equal_records`.
