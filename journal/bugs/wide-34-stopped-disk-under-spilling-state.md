# wide-34: a disk that stops under a state that must spill holds that task up for 30 s (open)

**Showed.** In four runs of `slow-disk` out of five, and in all three with `--warm-up 60s`: while one worker's disk stood still, a quarter of the payments got no verdict, and the worst wait was 29 s. There was no takeover before the
disk came back after 30 s. Where it was asked, the status said `running` and protected, with no warning, and that one task "waits for the disk 100% of the time". The case passes, since it bounds no wait.
In the fifth run the event loop itself got stuck, and a takeover kept the wait to 1.4 s.

**Cause.** A state that cannot spill is congested, and its primary takes no step (`Hands::may_step`). The event loop runs on, answers its peers, reports its ticks, and counts the time as idle.
So the worker is neither stuck nor starved. Only the probe of [protocol-4](protocol-4-frozen-disk.md) finds the disk, after 20 s, and the leader waits [10 s more](state-26-shared-disk-cost-a-worker.md).
Both were chosen on the belief that only checkpoints wait for such a disk. By reading, a sent log that cannot go to disk does the same to all of a worker's primaries.

**Fix.** None was built. A worker could say for how long its disk has kept a primary from any step, and the leader could weigh that as it does starvation, against the other workers.
But a sound worker that spills is congested too, and an eviction there adds a copy of a large state to disks that are already busy. How long such a worker goes without a step has not been measured.
That must come first, with `large-state` and `overload`, and on a disk that workers share.

**Test.** `a_disk_that_stops_under_a_state_that_must_spill_costs_under_two_seconds` in the simulator is expected to fail. With real processes: `make faults SINKS=idempotent ARGS="slow-disk --warm-up 60s"`, and read its worst wait.
