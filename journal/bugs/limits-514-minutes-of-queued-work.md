# limits-514: a job with a slow stage and a backlog cannot be rescaled or stopped for twelve minutes, and its savepoints fail

**This bug is open.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "Under overload, records wait in the input". savepoints.md: a savepoint "pauses the sources briefly". troubleshooting.md's remedy for a slow job is to add capacity, which needs `tarn upgrade`. known-issues.md has slow stops and failed savepoints only for timers. This job has none.

**Trigger.** Plain use. A stage after a `key_by` takes 5 ms for each record, as a model might. There is a backlog. The operator runs `tarn upgrade --parallelism 2`.

**Expected** a few seconds. **Got** a job that was still `stopping` after 90 s. It had read 147,386 records ahead of that stage, which is 12 minutes of its work. A savepoint fails after 38 s: "the job does not finish the records that it has read".

**Repeats.** 2 of 2. The control has the same stage before the `key_by`: the upgrade ends in 4 s.

**Cause.** A channel's credit and a task's queue are fixed numbers of bytes (`credit_bytes` in crates/tarn-protocol/src/config.rs), whatever the consumer's speed. A stop and a savepoint must drain them.

**The likely fix.** Give credit in time, such as what the consumer takes in a second. [That alone is not enough](../bounded-steps.md#what-is-left): one frame can be a minute of work.

**Elsewhere** (by reading): the sources stand still meanwhile, so with one hot task all other keys get no output for those minutes. An edit, a table's change or a watermark waits behind the same queue. In limits-502 the queue is over 15 minutes long.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
