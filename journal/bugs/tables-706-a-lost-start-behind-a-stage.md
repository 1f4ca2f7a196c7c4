# tables-706: a table behind a stage with state is filled from a topic that has lost its start

This bug is open.

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A Debezium source fed a join through a `process`. Retention had deleted the topic's start, and the source and the join were discarded. The job started, and the join lacked the quiet row.
The manual promises a refusal, which comes if there is no stage between, or only a `map`.

**Cause.** `vet` in `continuity/loads.rs` looks only at `table_sources`. `Stream::meet` in `api/changelog.rs` leaves a join out of those if its changes have passed a stage with state.

**Likely fix.** Vet every changelog source that starts afresh and reaches a table, by `succession.changelogs`.

**Test.** `test_no_table_behind_a_stage_with_state_…` in `python/tests/test_known_issues_tables_7.py`, which is expected to fail.
