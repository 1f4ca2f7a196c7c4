# boundary-twins: one row stood for two equal records that different tasks read

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** The files had one of two equal payments, which were in two partitions. Both were skipped.

**Cause.** A file does not say which partition a row was in, so each task has all the rows.

**Fix.** [The boundary is declared](../declared-boundary.md). No record is taken for a row without an id or `--until`. That also ends "other text", in which a row with no id whose text differed from its record's counted twice.

**Wrong guesses.** At first a record that equalled a row was set aside only after a sign that equal records occur, such as equal rows or whole seconds. Twins that showed none were still lost.
Then it was set aside unless the source had one task, or the message's key was one of its fields. That set aside the whole overlap of any stream with no id and no key.

**Turned down.** By reasoning: no rule within one task can be right, since a task sees the same input whether or not another reads a twin. A cure needs a shuffle by the record's hash, and so another plan for every job that may start from a backfill.
Having one task read all partitions would bound the job by one core. Matching the whole stream before the job starts would miss what is sent afterwards. Claiming each row in the control store would make steps wait for that store. None of these was built.
A row with no id whose text differs from its record's looks exactly like another record, so no rule can find it.

**Cost.** A stream with no id needs `--until` or `--no-overlap`.

**Tests.** `test_one_row_does_not_stand_for_two_equal_records`, and `test_each_record_with_no_id_is_counted_once_or_is_set_aside_under_until`.

**The reproducer** now runs as an adapted copy, since the original declares no boundary and is refused. The copy gives `--until`, and has one earlier row, so that the backfill has something before the twins.
