# lifecycle-1: `--import` with `--start-at TIME` leaves tables empty

**Found** by the test of a job's life cycle at dd40b911.

**Showed.** After the manual's own recipe, every record was joined with nothing.

**Cause.** A `--start-at` that named no stream moved every source, also the changelog of a table that started empty.

**Fix.** Such a setting passes over a source that is loaded only into state which starts empty: a table, broadcast state, or what `load_first` feeds. If part of that state is inherited, the stream must be named.

**Cost and limits.** That last case is a new refusal. A source that feeds both a table and its stream is not passed over.

**Tests.** `test_a_start_for_all_streams_does_not_leave_a_table_empty`.
