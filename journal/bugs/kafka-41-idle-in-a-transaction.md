# kafka-41: a partition with an open transaction counted as idle

**Showed.** Two exactly-once producers each wrote one partition without a pause, and committed half a second apart. In earlier trials 62 to 125 of 480 records were late with transactions of 8 s, and 626 of 2,400 with 60 s.

**Cause.** A reader took the last stable offset for the partition's end. Both partitions were idle by the time of the first commit, which then moved the watermark past the other's records.

**Fix.** No time counts towards idleness while the high watermark is past the last stable offset. A fetch session leaves out a partition that has not changed, so the session remembers both offsets.
Remembering them in the reader would not do: two sources may read one partition, and the news goes to whichever is in the session.

**Test.** `input::a_reader_says_for_as_long_as_it_is_so_that_a_transaction_holds_its_partition`, and `a_partition_is_not_quiet_while_a_transaction_is_open_in_it` in the runtime.

**Cost.** A transaction that hangs now holds the watermark until Kafka aborts it, even with `idle_after`. The status names the partition.
