# rust-19: a stream that was loaded first never closed its own windows again

**Found by** the test of graphs and types at dd40b911.

**Showed.** 301 orders were read, and no minute was counted.

**Cause.** A partition that had handed event time on froze its watermark, for every branch.

**Fix.** If a stage that no later source feeds goes by that watermark, it moves on. The source still counts as idle where the streams meet. Once any partition has had a later record, the source's watermark is that of its slowest partition.

**Turned down.** Only letting the watermark move: among idle partitions the highest counts, so the slower ones' records would be late. Waking the partition: one stray message in a finished history would stop the live windows.

**Cost.** Two more values of `Watermark::loaded`.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_punctuality.py`.
