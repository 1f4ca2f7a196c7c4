# A time in Copenhagen in 1945 was exported as another instant

**Found** by a test of the export of named zones at 3acd9cf2.

**Showed.** A savepoint's column was an hour earlier than Python had it. The state itself came back whole.

**Cause.** Tarn's copy of the zones' database gives Copenhagen the history of Berlin before 1970, and Debian's does not.

**Fix.** Times before 1970 go by the files that Python reads. A row that differs so has a mark of its own, so that an earlier export is not taken for a change.

**Cost and limits.** The exporting machine's files count. If an importing machine has others, such a time keeps its instant and loses its zone.

**Test.** `test_a_time_with_a_named_zone_is_exported_as_its_instant`.
