# clients-216: a first `--retention-size` deleted the newest output

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** After 60 MB of input and then 1 MB of output, a limit of 20 MB took half of that output.

**Cause.** The fix of [guards-2](guards-2-late-retention-size.md) took the same share of every stream, where it did not know which was older.

**Fix.** In such a stretch each stream is taken to be the newest, and keeps up to the limit.

**Cost and limits.** At first the log may hold the limit once for each stream. The partitions of one stream still lose equal shares.

**Test.** `a_new_limit_on_size_takes_nothing_that_may_be_among_the_newest`.
