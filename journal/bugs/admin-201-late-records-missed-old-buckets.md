# admin-201: after an upgrade, a late record's features lost hours of history

**Found by** the test of the operator's tools at 0ad24a04.

**Showed.** A payment that was five minutes late got a count of 1, and not 571.

**Cause.** The fix of known-106 leaves out a bucket that ends after the record. dd40b911's buckets are up to a tenth of the shortest range wide, right up to the present.

**Fix.** A bucket that is wider than the present rule allows counts by its middle, as it does at the start of a range. Those that were merged ahead of their time are marked, and are still left out.

**Not chosen.** A share of the bucket by time, which would make up sums.

**Cost.** Such a bucket cannot be split, so the answer has dd40b911's error until it has aged: here about 584.

**What remains is a contract.** The records were merged within the `precision` that the job had chosen, and their times are gone. The answer is as good as it was before the upgrade, and the error passes as those buckets age.
The test of that bound found one more case: a record in the later half of the key's *newest* bucket, as an import may make it, left that bucket out. It counts now.

**Tests.** `a_late_record_counts_a_bucket_that_was_merged_by_a_coarser_rule` and `the_end_of_a_range_in_such_a_bucket_is_within_the_precision_that_it_was_merged_by`, in `crates/tarn/src/features/tests.rs`.
