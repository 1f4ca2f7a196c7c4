# postgres-101: a time's zone was dropped on its way into a `timestamp`

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** Nine of twelve spellings of 10:00 UTC were stored as another hour.

**Cause.** Tarn looked for a few forms to refuse, and the server reads far more.

**Fix.** A date or time goes to the server only once Tarn has parsed it, and its column keeps every part (`postgres/times.rs`).

**Cost.** Harmless spellings such as `Jan 9 2027` are refused too.

**Test.** `a_value_arrives_unchanged_or_is_set_aside` in `tarn-connectors/tests/postgres/values.rs`.
