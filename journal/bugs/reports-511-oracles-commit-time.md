# reports-511: a payment met a change that Oracle had not yet committed

**Found by** a test with messages that were made by hand after Debezium's manual.

**Showed.** It was joined with a limit from 50 seconds after its time.

**Cause.** Oracle's `ts_ms` is the time of the statement.

**Fix.** `commit_ts_ms` comes first.

**Test.** `a_change_has_the_time_of_its_commit_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** None.
