# postgres-106: a value with a syntax error failed the job despite dead letters

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** A bad `tsvector` failed the job at every start.

**Cause.** Class 42 counted as the table's fault.

**Fix.** See [postgres-105](postgres-105-a-triggers-error-was-taken-for-an-outage.md).

**Cost.** None.

**Test.** `a_value_arrives_unchanged_or_is_set_aside` in `tarn-connectors/tests/postgres/values.rs`.
