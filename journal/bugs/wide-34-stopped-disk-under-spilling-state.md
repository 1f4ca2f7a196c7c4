# wide-34: a disk that stops under a state that must spill held that task up for 30 s

**Fixed** by [one rule for stalls](../one-rule.md), and its test now passes. The rest of this page is from before that.

**Showed.** In four runs of `slow-disk` out of five, and in all three with `--warm-up 60s`: while one worker's disk stood still, a quarter of the payments got no verdict, and the worst wait was 29 s. There was no takeover before the
disk came back after 30 s. Where it was asked, the status said `running` and protected, with no warning, and that one task "waits for the disk 100% of the time". The case passes, since it bounds no wait.
In the fifth run the event loop itself got stuck, and a takeover kept the wait to 1.4 s.

**Cause.** A state that cannot spill is congested, and its primary takes no step (`Hands::may_step`). The event loop runs on, answers its peers, reports its ticks, and counts the time as idle.
So the worker is neither stuck nor starved. Only the probe of [protocol-4](protocol-4-frozen-disk.md) finds the disk, after 20 s, and the leader waits [10 s more](state-26-shared-disk-cost-a-worker.md).
Both were chosen on the belief that only checkpoints wait for such a disk. By reading, a sent log that cannot go to disk does the same to all of a worker's primaries.

**Fix.** A worker says that it loses all its time once two things hold together: no write of its probe has ended for three seconds, and one of its tasks has done nothing for a second, for want of the disk.
A standby counts if it holds its primary back. The leader treats that as starvation, so the rules on protection, rations, backlogs and last copies all apply. The evicted worker says that its disk is stuck until a write ends, and so stays out.

The two signs are not independent, since a disk that is only busy gives both. So there must be witnesses too: two thirds of the workers, whose own probes have not been late for ten seconds.
A worker leaves its disk out of its account while a write has taken over a `silence`. Probes now write every second, so that all who share a disk find it late before any can be evicted.

**Test.** In the simulator, `a_worker_whose_stopped_disk_holds_a_task_up_is_replaced_within_seconds_and_kept_out`, `a_stopped_disk_that_holds_a_task_up_costs_no_last_copy`, and
`nobody_is_replaced_for_being_the_only_one_that_a_shared_disk_holds_up`, which fails without the witnesses. The simulator only models the worker's side. Of that, the probe has
`a_disk_that_holds_a_task_up_is_told_of_after_three_seconds_without_a_write`. The counting of a primary's wait and of a standby's has a test each in `holding.rs`, and the cap on lost time one in `effort.rs`.
They failed with each of ten rules switched off in turn. That the event loop passes the count to the probe has only the runs below.

**Ran,** on a machine at a load of up to 470, with a real disk that all shared. All but the last were without the fix of [wide-38](wide-38-slow-worker-ends-other-copies.md). None that finished had a wrong verdict.

| run | outcome |
| --- | --- |
| `slow-disk --warm-up 60s` | Passed. While the disk stood still the worst wait was 6.4 s, of which the leader took 3.5 s. Earlier the crowded machine had made payments wait 35 s, and 22 s before any fault |
| Four workers at 2,000 a second. One's probe and the threads that write its state were stopped for 25 s | It was evicted, and the wait was 2.7 s. Later waits of up to 4.1 s, with no eviction, are not explained |
| The same, with every worker's probe stopped | Nobody was evicted, and the wait was 27 s |
| `slow-disk`, twice more | The event loop got stuck, so this rule had no part. At half the rate it passed. At the full rate it **failed** to catch up in 120 s, with three later evictions as starved |
| `slow-disk --warm-up 60s`, with wide-38's fix | Passed. The event loop got stuck again, and the stopped disk cost under 1.5 s. Under the slow disk, payments waited up to 5.5 s |

**Cost.** A sync every second, where it was every two. A disk that alone takes over two seconds for one, while a task waits, can cost a takeover. What the leader knows of a disk's room is older while that disk is late.
No message changed its shape, but two values gained a meaning. An older leader takes such a worker as starved, without the witnesses' disks. An older worker is a witness until its disk is stuck.

**Still open.** The wait is about three seconds at best, and longer while other disks are busy or input is piling up. It is still 30 s in a job that is not protected, or that has only `tolerate` + 1 workers.
By reading, a new primary that is still applying its changes is counted as a standby, so with under 16 MiB overdue it too waits for the probe.
`a_disk_that_stops_under_a_state_that_must_spill_costs_under_two_seconds` is expected to fail.

**Checked.** An independent review, by reading, followed every reader of an account's disk, and found that leaving it out erases nothing. It found that the time for which a shared disk had held a worker counted as starvation
once that disk was back, so one slow account could evict it. The two are now timed apart (`nor_for_being_slow_for_a_moment_once_that_disk_is_back`, which failed before). And lost time alone can no longer read as 100%.

**Checked again,** by reading, for that last mend: timing the two apart can only put an eviction off.
