# limits-511: HTTP lookups with the default concurrency use up a worker's open files, and the job rolls back again and again

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: when a service that the job calls is slow or away, "no worker is blamed". The brief: under overload Tarn "may delay output or refuse new input". operations.md gives state "a quarter of the limit on open files", and asks for no particular limit.

**Trigger.** A hard limit of 4,096 open files. Eight tasks on two workers call `tarn.Http` with its defaults, on a backlog of 30,000 records. The service answers in a second.

**Expected** 30,000 answers. **Got** both workers exiting at each checkpoint with "the local disk failed ... Too many open files ...; free or replace it". There were 30 rollbacks and 1,503 outputs in 100 s. With answers after 4 s it ended after 10 rollbacks, and 7,267 records had `TIMED_OUT` from a sound service.

**Repeats.** 3 of 3, one of them with a service that answers at once. The control has `concurrency=512`: all answers, and no eviction.

**Cause.** Each task may have 1,024 calls under way, each on a connection of its own (crates/tarn/src/http.rs, `client`). Nothing bounds the sum for a worker. Listeners and state each take a share of the limit, but lookups do not.

**Elsewhere.** A takeover doubles a worker's tasks, so a job that fits may not after a failure. A Python service's own sockets count too.

**Fix.** A worker's HTTP services share a quarter of its limit on open files in equal parts, so that one which hangs holds up no other. A call waits for a connection before its timeout starts.

**Test.** `a_call_waits_for_a_connection` in [`lookups.rs`](../../crates/tarn/tests/bounds/lookups.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** Under a low limit calls wait. The sockets of a job's own `Service`, in Rust or Python, are not counted, and too many open files are still reported as a failed disk.
