# limits-504: a lookup's answers have no limit in bytes, so one slow call takes a worker to three to eight times its memory

**This bug is open.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB", and no worker is blamed for a slow service. `lookup` says that waiting records take "16 MiB in all or a 32nd of the worker's memory".

**Trigger.** Records of 40 bytes ask for documents of 50 kB. They have one key, and come at 2,000 a second. One call takes 8 s, within its timeout. `--memory 256MiB`.

**Expected** at most 384 MiB. **Got** 773 MiB. Under a cap of 512 MiB there were 7 kills and 3 rollbacks before the output came. A run on crowded cores, with 20,000 records and two such calls, had 2,022 MiB, three evictions of sound workers, and no output in its last 90 s.

**Repeats.** 3 of 3. The control has the 50 kB in its records, and short answers: 87 MiB.

**Cause.** crates/tarn/src/operators/lookup.rs:391 checks the size only when it admits a record, and an answer has no size until it comes. So 16,384 records are let in, all their calls are made, and the answers wait behind the slow one. Every cut then encodes them all on the event loop. This is the earlier bug of large waiting records, by way of the answers.

**The likely fix.** Start no call while the lanes and the replies are over the limit, except the oldest of each key. Better, keep waiting records and answers in rows.

**Elsewhere.** Replies that no step has taken yet (`shared.replies` in operators/caller.rs) are not counted at all. A backlog with 5,000 keys and no slow call reached 757 MiB.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
