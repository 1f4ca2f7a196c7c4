# tables-705: a truncation misses imported rows

This bug is open.

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A join got two rows from `--import`, and one of them was then updated. A truncation deleted only that one. The manual lists this among Debezium's limits, but the job gives no warning.

**Cause.** A truncation becomes one deletion for each key that the stage `NAME-rows` has (`Table::truncate` in `format/debezium/table.rs`). An import fills only the join.

**Options.** None was built.

| option | why not yet |
| --- | --- |
| Pass the truncation on to the tables | A change is a key and a value, and passes the job's own `map`s, which may give it another key. A truncation would be a third kind of record in every changelog |
| Have the import give its keys to `NAME-rows` too | It is exact, and is the one to try. It holds only where no stage lies between the source and the join, and the `tarn` command would have to write that stage's rows, whose keys' type only the job knows |
| Mark the source at such an import, and stop at each later truncation | The usual import mends some values of a savepoint's table. `NAME-rows` has all those keys, and their truncation is right today |
| Refuse the import | Debezium writes no truncations by default, so most such jobs are right |

**Test.** `test_a_truncation_reaches_imported_rows` in `python/tests/test_known_issues_debezium.py`, which is expected to fail.
