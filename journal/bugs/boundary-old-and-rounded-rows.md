# boundary: a live job skipped an old record that no file had, and counted a rounded row twice

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** After 270,000 rows, the first live message was a late payment that the files lacked. It was dropped in silence. A record whose row had been rounded, or that was sent again after a newer one, counted twice.

**Cause.** Only the last 262,144 rows were known, and older records were judged by when they had been sent. One hash of all fields could not tell a changed row from a new record.

**Fix.** The last 4,194,304 rows are known, each by two hashes: one of all its fields, and one of its time and its id, or else its text. A record that matches only the second is in doubt, and so is one from before the known rows.
It becomes a dead letter or stops the job, unless `--until` has vouched for it. A boundary of stored format 23 is converted as it is loaded. It has only the first hash, and still skips the backlog from before its known rows.

**Turned down.** By reasoning: knowing every row, since each task needs all the hashes and a rescale copies them from each old task to each new one; and a Bloom filter, which would skip some new records in silence.

**Cost.** Each task of the source keeps 12 bytes a row, up to 48 MiB, where it kept 2 MiB. At a parallelism of 2, the savepoint of 300,000 rows grew from 4.4 to 7.2 MB, and that of 4.3 million rows is 97 MB.
A stream that reaches back over more rows than are known now needs `--until` or `--start-at`.

**What remains is a contract.** What is known of the rows is bounded, and a rounded row looks like an update. Either record is set aside and never guessed, and `--until` settles both. Rows with no id [now need a declaration](../declared-boundary.md).

**Test.** `crates/tarn/src/backfill/boundary/tests.rs`, and `test_each_record_is_counted_once_or_is_set_aside_if_its_row_was_rounded`, which exports random records with DuckDB and pandas.

**The reproducer** now runs as an adapted copy that gives `--id in=at`, since the original declares no boundary and is refused. Its late payment is 50 ms later, so that no row has its time. It passes, with that payment counted.
