# limits-513: a hundred SQL rules take a worker to three times its memory

**This bug is open.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB". sql.md: "Give each rule a view or a table of its own".

**Trigger.** 100 rules with `OVER (PARTITION BY card ...)`, at a parallelism of 8, on two workers of 256 MiB. They get 10,000 small payments.

**Expected** at most 384 MiB. **Got** 839 MiB, and 140 payments a second.

**Repeats.** 2 of 2. At a parallelism of 4 it was 449 MiB. The control has 10 rules and 100,000 payments, which is the same work and state: 203 MiB, and done in 19 s.

**Cause** (inferred): each rule is a vertex with a sort of its own, so a worker has about 800 replicas. Each has buffers and a cache of about a megabyte that the budget cannot take back. No start is refused, and the status does not warn.

**The likely fix.** Count each replica's fixed memory, and refuse or warn at the start. Let rules with one `PARTITION BY` share a vertex.

**Elsewhere.** A Rust job with one `key_by` at a parallelism of 256 on two workers reached 471 MiB.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
