# Eight records of 2099 made a key forget those that were a little ahead

**Found by** the test of endpoints and features at dd40b911.

**Showed.** A key had eight payments dated 2099, and then 40 that were 8 s ahead. When their time came, its count was 2 and not 41.

**Cause.** Future buckets were compacted as one list whose present was its newest records, so the rest had expired.

**Fix.** No future bucket is dropped. Their number is bounded by merging, the more coarsely the further ahead they are.

**Not chosen.** Dropping the furthest, which would spoil the answers of a stream that is ahead throughout.

**Test.** `records_that_are_a_little_ahead_count_when_their_time_comes_whatever_is_further_ahead`, in `crates/tarn/src/features/tests.rs`.
