# erase-leftovers: a killed import or backfill left copies of state

**Found by** a reading of the page on erasures, which admitted it.

**Cause.** Only a destructor removed the folder of an `import-share`. A backfill's workers removed its folder, but only once they had started, and while others still wrote there.

**Fix.** Both folders now go [as a savepoint's does](tools-513-an-interrupted-savepoint-left-state.md), by a process that outlives the command. It tries again while a worker still adds files.

**Test.** `test_a_backfill_that_is_killed_before_its_workers_run_leaves_no_temporary_folder` and `test_an_import_that_is_killed_leaves_no_copy_of_the_state` in `python/tests/test_erasure_reach.py`.

**Left.** A folder stays if the power fails or that process is killed too. What others own [cannot be reached](../open-losses.md#the-others), so the known issue stays.
