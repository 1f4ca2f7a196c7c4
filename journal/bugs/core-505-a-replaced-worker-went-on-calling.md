# core-501, 505 and 508: a replaced worker went on calling, and its attempts became refusals

**Found by** the test of the core on a real cluster, at f3504233.

**Showed.** A worker that was cut off charged 192 cards after `tarn cancel`. Its successor showed 120 of 400 charged payments as refused with 409. With `attempts_max=3`, a kill did that to 20 of 20.

**Cause.** Nothing but news of its eviction ended a worker's queue of settled calls. The successor doubted a 409 for only one timeout after the takeover, and each doubted 409 used up an attempt.

**Fix.** Each attempt at a write needs [a lease](../writes-in-turn.md#what-renews-the-lease). A 409 counts only a whole timeout after the last attempt that may be under way, and those retries are not counted.

**Cost.** Writes pause while the frontier stands still. A true 409 after a failure takes a lease and a whole timeout, whatever `attempts_max` is.

**Tests.** `crates/tarn/tests/bank`, and `a_worker_that_is_cut_off_with_a_queue_of_settled_calls_ceases_to_make_them` in the simulator.
