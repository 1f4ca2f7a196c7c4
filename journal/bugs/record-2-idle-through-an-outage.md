# record-2: an idle partition stayed idle while its broker was out of reach

**Found by** the test of the core's record, at dd40b911.

**Showed.** Up to half of the punctual records of an 8 s cut were late.

**Cause.** Idleness went by the store's last answer, however old, and a reader tries for 12 s before it gives an error.

**Fix.** An answer vouches for a second. In a job on Kafka that has `idle_after`, each source's watermark is passed on only when that second is over (`tarn-worker/src/source/delay.rs`).

**Cost.** Windows and sorts of such a job wait 1.3 s longer, and also while an idle partition's broker is slow.

**Test.** `a_store_that_stands_still_makes_no_partition_quiet` in `tarn-worker/src/source/idleness.rs`, and the test in `delay.rs`.
