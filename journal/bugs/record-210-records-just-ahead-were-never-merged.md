# record-210: records that were a little ahead of the clock were never merged

**Found by** the test of a loaded job at 0ad24a04. dd40b911 does not have it.

**Showed.** 60,000 records, up to two hours ahead, left 59,296 buckets under a range of a day.

**Cause.** All within the shortest range of the clock counted as the present, where buckets have been fine since serving-4.

**Fix.** Only those within the grain do.

**Cost.** None.

**Test.** `records_that_are_ahead_by_less_than_the_shortest_range_do_not_pile_up`, in `crates/tarn/src/features/tests.rs`.
