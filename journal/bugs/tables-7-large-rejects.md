# tables-7: a large reject was cut short with no mark, or failed the job

**Showed.** An invalid message of 70 MB was in `rejects` with 1,008 bytes and nothing to show that. One of 2 MB, which compressed well, failed the job
until the topic's limit was raised.

**Cause.** A `Rejected` did not say that only its start had been read, and `Raw` wrote it at any size.

**Fix.** A `Rejected` has its partition, its offset and `is_truncated`. If it is not whole, or has over 1,000,000 bytes, `Raw` writes its start, with a header
`tarn-truncated` that says where the message is. Python's `Rejected` is cut and marked the same way.

**Test.** `round_trips::a_reject_is_whole_or_else_marked_and_small_enough_for_kafka`.

**Cost.** A reject of over 1,000,000 bytes was cut even where the output would have taken it. That has [since been mended](../open-losses.md#short-reject), with other tests.

**Checked.** An independent review ran the first case again, which passed.
Python's rejects were run too, and now have `test_a_large_reject_is_cut_and_marked`.
