# state-30: a damaged table was reported under a name that it no longer had

**Showed.** `corrupt-state` failed once on crowded cores. The worker found the damage and exited, as it should, but named `table.incoming-…`, which was none of the damaged files.

**Cause.** By reading: a new table is checked once more after RocksDB has moved it in, and the error gave the path from before the move.

**Fix.** The error gives the name that the same file has now. The case is unchanged.

**Test.** `a_table_that_is_damaged_as_it_is_taken_in_is_named_as_it_is_now`, in `tarn-state/src/store/ingest.rs`. The case meets that moment only by chance.

**Cost.** None.

**Checked.** An independent review ran that test, which passed 20 times of 20 on crowded cores, and failed when the present name was not looked for. A probe then had a real RocksDB move three tables in, and damaged one.
The error named that one, whether its bytes were changed or it was cut short, and also while its old name was still linked. The old name is still given if the table cannot be read at all, or has been merged away meanwhile.
The worker stops then too, and the error has the right folder and remedy. `corrupt-state` was not run again.
