# guards-1: after one I/O error the embedded log took no write again

**Found by.** The test of guards at dd40b911.

**How it showed.** One failed sync led to 503 for good, while both probes said that all was well.

**Cause.** RocksDB repeats most errors until it is opened again, and the store only tried again.

**Fix.** If either database has refused writes for 5 s, other than for want of room, the launcher ends with that error. Opening the store checks that no confirmed write is missing.

**Turned down.** Reopening in place: every stream and reader holds the handle, and the tables in memory are ahead of the disk.

**Cost.** The job is down until whatever supervises `tarn run` starts it again.

**Test.** `a_launcher_whose_log_will_take_no_more_writes_ends_and_the_next_has_all_that_was_confirmed`.
