# limits-504: a lookup's answers have no limit in bytes, so one slow call takes a worker to three to eight times its memory

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB", and no worker is blamed for a slow service. `lookup` says that waiting records take "16 MiB in all or a 32nd of the worker's memory".

**Trigger.** Records of 40 bytes ask for documents of 50 kB. They have one key, and come at 2,000 a second. One call takes 8 s, within its timeout. `--memory 256MiB`.

**Expected** at most 384 MiB. **Got** 773 MiB. Under a cap of 512 MiB there were 7 kills and 3 rollbacks before the output came. A run on crowded cores, with 20,000 records and two such calls, had 2,022 MiB, three evictions of sound workers, and no output in its last 90 s.

**Repeats.** 3 of 3. The control has the 50 kB in its records, and short answers: 87 MiB.

**Cause.** crates/tarn/src/operators/lookup.rs:391 checks the size only when it admits a record, and an answer has no size until it comes. So 16,384 records are let in, all their calls are made, and the answers wait behind the slow one. Every cut then encodes them all on the event loop. This is the earlier bug of large waiting records, by way of the answers.

**Elsewhere.** Replies that no step has taken yet (`shared.replies` in operators/caller.rs) are not counted at all. A backlog with 5,000 keys and no slow call reached 757 MiB.

**Fix.** A call takes room for a typical answer before it starts, and waits while answers fill 16 MiB or a 32nd of `memory`. Both those that no step has taken and those that wait in their lanes count. If nothing is under way one call goes regardless, since the answers may be waiting for it. Its timeout does not run meanwhile.

**Test.** [`lookups.rs`](../../crates/tarn/tests/bounds/lookups.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** With answers of 50 kB a task has at most about 330 calls under way. Nothing is known of the size before the first answer, so the first calls are bounded only by `concurrency`.
