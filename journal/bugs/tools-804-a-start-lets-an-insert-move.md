# tools-804: an `INSERT` may move past waiting rows if its source is given a start

It has the same root as [tools-803](tools-803-a-start-ends-the-filling.md).

**Found by** a reading of the code and a test of a SQL job on the real programs, at ab14c33d.

**Showed.** An `INSERT` read a view with `OVER`, in whose sort payment 2 waited at a savepoint. The next file had it read the table. With `--from` alone that is refused. With `--start-at latest` as well, it ran, and wrote payments 1 and 3. Moved the other way, it wrote 1, 2, 2 and 3.

**Cause.** `make_up` in `tarn-runtime/src/admission/import/former.rs` takes a source that starts afresh out of the former job's state. `Matching::find_move` in `tarn-sql/src/succession/routes.rs` passes over the routes of a source that is not inherited, as it should after a discard.

**Fix.** An import's plan notes its *moved* sources: those that gave the savepoint its records and now start elsewhere. They are no heirs, but SQL's check of routes counts them as going on.

**Test.** `test_an_insert_may_not_move_past_waiting_rows_though_its_source_is_given_a_start` in [`test_starts_and_ends.py`](../../python/tests/test_starts_and_ends.py).
