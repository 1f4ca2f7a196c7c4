# state-30: a damaged table was reported under a name that it no longer had

**Showed.** `corrupt-state` failed once on crowded cores. The worker found the damage and exited, as it should, but named `table.incoming-…`, which was none of the damaged files.

**Cause.** By reading: a new table is checked once more after RocksDB has moved it in, and the error gave the path from before the move.

**Fix.** The error gives the name that the same file has now. The case is unchanged.

**Test.** `a_table_that_is_damaged_as_it_is_taken_in_is_named_as_it_is_now`, in `tarn-state/src/store/ingest.rs`. The case meets that moment only by chance.

**Cost.** None.
