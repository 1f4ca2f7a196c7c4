# postgres-105: a trigger's own SQLSTATE was taken for an outage

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** With `45000` no row was ever written.

**Cause.** Any class that was not listed counted as passing.

**Fix.** Only listed codes pass (`postgres/failure.rs`). Any other is a record's, if the statement works without that record. A missing right, table or function fails the job, unless a trigger raised it or the value itself names the thing.

**Turned down.** Blaming the record for everything that an empty statement survives. A trigger whose audit table is missing would then send every row to `tarn_refused`.

**Cost.** A trigger that raises a code such as `40001` is still tried again.

**Test.** `a_triggers_error_is_its_records_...` in `tarn-connectors/tests/postgres/errors.rs`.
