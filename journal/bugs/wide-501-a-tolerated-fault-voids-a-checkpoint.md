# wide-501: tolerated faults void checkpoints, so a rollback needs older input than the documents say to keep

**This bug is open.** **Found by** a run of Kestrel at full size, at f3504233.

**The promise.** `docs/guarantees.md` and `docs/kafka.md` ask that input be kept for "the longest outage plus two checkpoint intervals".

**At full size** the rollback read input that was 111 s old, with an interval of 30 s, and output had never stopped. Checkpoint 29.1.0 began at 52 and took 50 s. The next was given up after 23 s and 1,121 parts, five seconds after one VM was cut off. The one after that was unfinished at 163. No status warned of it. Slow stores explain part of that age.

**On one machine,** a test has three workers, an interval of 10 s, checkpoints of 6 s, and a `retention.ms` of 35 s. It kills a worker during each checkpoint, always while the job is protected, and then all three. Expected: every verdict. Got: no checkpoint in 45 s, no gap in the output over 0.6 s, no warning, and then a failed job: "retention has deleted everything before…". That input is gone, and only `tarn recover` is left. It failed in 3 runs of 3. The control kills between checkpoints, and passes.

**Cause.** If one worker that owes a part dies, or is silent for five seconds, all parts are given up (`coordinator/finality/checkpoints.rs:116`). Nothing bounds how often, and nothing compares a checkpoint's age with the retention. The more workers there are, the likelier it is that a checkpoint meets such a fault. Even one fault late in a checkpoint can pass the two intervals (computed).

**The likely fix.** Have standbys keep the checkpoint's cut until it is complete, so that an heir can upload the missing part. Warn when the last checkpoint is over two intervals old, and well before the input's first offset reaches it. Correct the rule in the documents.

**Elsewhere.** The ledger is trimmed only after a checkpoint, so it grows too. The example alert fires only after half an hour.

**Test.** There is none yet.
