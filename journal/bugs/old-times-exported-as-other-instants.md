# A time in Copenhagen in 1945 was exported as another instant

**Found** by a test of the export of named zones at 3acd9cf2.

**Showed.** A savepoint's column was an hour earlier than Python had it. The state itself came back whole.

**Cause.** Tarn's copy of the zones' database gives Copenhagen the history of Berlin before 1970, and Debian's does not.

**Fix.** Times before 1970 go by the files that Python reads. A row that differs so has a mark of its own, so that an earlier export is not taken for a change.

**Wrong guess.** An importing machine with other files computed another instant, took that for the user's change, and dropped the zone (admin-406, found by the test of the operator's tools at 52b77b7e).
So such a row's `_exact` now ends with what its columns held.

**Cost and limits.** The exporting machine's files count. A machine with others refuses such a row if it has been changed.

**Tests.** Both in `python/tests/test_exported_times.py`.
