# tables-706: a table behind a stage with state is filled from a topic that has lost its start

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A Debezium source fed a join through a `process`. Retention had deleted the topic's start, and the source and the join were discarded. The job started, and the join lacked the quiet row.
The manual promises a refusal, which comes if there is no stage between, or only a `map`.

**Cause.** `vet` in `continuity/loads.rs` looks only at `table_sources`. `Stream::meet` in `api/changelog.rs` leaves a join out of those if its changes have passed a stage with state.

**Fix.** `vet` goes by the plan's `changelogs`, which has every table. Behind a stage with state it looks only at sources whose format is a changelog's, since a table that is computed from plain records may be meant to count only from the oldest that is left.

**Test.** `test_no_table_behind_a_stage_with_state_…` in `python/tests/test_debezium_tables.py`.

**Cost.** Such a job names its source's starting offsets, if its topic has lost its start.
