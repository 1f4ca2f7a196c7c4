# wide-33: a worker that was evicted as slow was let in again, and then held output up for seconds

**Fixed** by [one rule for stalls](../one-rule.md), and its test now passes. The rest of this page is from before that.

**Showed.** `slow-disk` passed, but with waits of up to 3.0 s long after the takeover. The worker with the slow disk was a member again after two seconds, and was then starved for 6.5 s
before its second eviction. In a run with a minute's warm-up that took 3.0 s, and payments waited up to 2.01 s. Both times the eviction came within 5 ms of `protected again`.

**Cause.** Every tick waits for a member's rounds. But a starved worker was evicted only from a protected job, and the job was unprotected until that very worker had copied its standbys.

**Fix.** A worker whose own eviction as starved was the latest, and whose host is the only one to have failed since the job was protected, is evicted again without that wait.
The job has then still lost only that host. It is kept out twice as long each time, as before, and no last copy is taken.

**Test.** `a_slow_worker_that_is_let_in_again_before_the_job_is_protected_is_soon_evicted_again` fails without the fix.
`only_that_worker_is_evicted_as_slow_from_a_job_that_is_not_protected_and_only_if_no_other_has_failed` is the other side.

**Cost.** The standbys that such a worker had begun are copied again elsewhere. No message or stored byte changed.

**Checked.** `slow-disk` ran twice with the fix and a minute's warm-up. Every eviction came after at most 0.65 s of starvation, and the worst waits under the slow disk were 1.51 and 1.22 s.
2,500 fresh seeds and 600 fresh drills passed.

An independent review ran 686 scripts in the simulator under the old rule and the new: seven layouts, with `tolerate` 1 and 2 and one or two workers to a host, slow copies, and a second host killed or silenced at twelve moments.
Every one committed its input exactly once, and none rolled back at `tolerate` 2, or with the slow host as its only fault. A worker that stayed slow for two minutes was evicted seven times under either rule.
It found [wide-37](wide-37-second-worker-of-a-slow-host.md) and [wide-38](wide-38-slow-worker-ends-other-copies.md). With those fixed, 198 scripts rolled back where 200 had, all after a second host failed at `tolerate` 1.
Two of the 198 did not under the old rule, and four of the 200 no longer do: the moments at which the job lacks a standby are not the same.

**Still open.** Without the warm-up, as the case first showed it, the fix was not enough. The cold brokers kept the case's cores full, the returning worker was starved for 6.1 s before its eviction,
and payments waited up to 3.96 s. It was even handed primaries meanwhile. Two other rules can put that eviction off, and the log does not say which did: a starved worker gets four seconds more while input is piling up, and
none is evicted unless two thirds of the workers lose little. Both keep an overload from feeding itself, and neither was changed.
`a_worker_that_is_far_too_slow_during_a_backlog_is_evicted_within_two_seconds` shows the first, and is expected to fail.

At `a9ad27a`, in [seven runs](../../bench/results/faults.md) on full cores, payments waited 2.5 to 14.5 s under the slow disk in the six that evicted its worker. In the worst it was let in again and stayed for 16 s, and the cores
could hardly carry the load without it. The seventh is [wide-39](wide-39-slow-disk-never-blamed.md).

The first run's worst wait, 3.27 s, was at the first eviction, and is not this bug. That disk turned slow 1.5 s into the load, and lost time is not counted in a worker's first four seconds, as
[the guarantees](../../docs/guarantees.md#while-failures-are-within-tolerate) say.
