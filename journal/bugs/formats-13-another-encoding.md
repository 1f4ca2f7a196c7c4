# formats-13: a character that the database lacks stopped the job despite dead letters

**Found by** the test of formats at dd40b911.

**Showed.** A curly apostrophe failed a job on a LATIN1 database.

**Cause.** `tarn_refused` refused the same text.

**Fix.** In a database that is not in UTF-8, the record and the reason have escapes.

**Cost.** None.

**Test.** `a_record_is_set_aside_with_escapes_...` in `tarn-connectors/tests/postgres/errors.rs`.
