# wide-2: a rollback read each task's whole ledger into memory

**Showed.** With 600 MB of lookups' answers in its share of the ledger, a worker with `--memory 256MiB` took 666 MiB. Under a memory limit the rollback never ended.

**Cause.** The entries were read and decoded all at once, and the log was kept until the first cut.

**Fix.** The ledger is streamed into pages of 256 KiB, which go to a file beyond the room that the task has for cuts. Only a few tasks scan
it at a time. The protocol reads the pages twice, in the order of their first offsets (`primary/ledger_reader.rs`). The first reading checks the seal and finds the watermark
that the log relied on, which producers must hear before the replay ends. The second feeds the replay, which drops the steps that it has run.

To bound the ledger by pushing back was turned down. Output would then stop whenever the object store is away.

**Test.** `a_rollback_holds_little_of_a_long_ledger_at_a_time` in the simulator, whose every rollback now reads shuffled pages, and those in
`tarn-worker/src/ledger/pages.rs`. The first case, with a ledger of 1 GB, now takes 52 MiB.

**Cost.** A rollback decodes the ledger three times, and a long one needs its size on the workers' disks, or twice that if Kafka keeps it in pairs. The two
partitions of a pair are read one after the other. A task's seal is written when its last page is read, and no longer at the start.

`tarn recover` had the same fault: [wide-20](wide-20-recover-reads-the-ledger.md).

**Checked.** An independent review reran the first case (60 MiB). A job with 400 MB of ledger was restarted with 96 MiB in place of 1 GiB, and a replaying worker was killed, paused and killed again.
After four rollbacks its output was right, and no worker had passed 61 MiB. `a_replay_that_waits_between_two_pages_of_its_ledger_may_be_replaced` does the like in the simulator. With disks too small for the pages,
the rollback waited and said why, and went on 2 s after they were enlarged.
