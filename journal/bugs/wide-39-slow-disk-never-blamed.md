# wide-39: a worker whose disk was slow, but never stopped for long, was not replaced

**Fixed** by [one rule for stalls](../one-rule.md), and its test now passes. The rest of this page is from before that.

**Showed.** Once in [seven runs](../../bench/results/faults.md) of `slow-disk` at `a9ad27a`, with `--sink idempotent --seed 3756121500`, on four full cores. One worker's disk stood still for 400 ms in every 500, for 30 s, and nobody was evicted.
The median wait stayed near a second, while some payments fell behind by most of a second in each second, up to 24.5 s. The job then caught up, and every answer was right. The case passes, since it bounds no wait.
Three more runs with that seed, made to watch the status, all evicted the worker.

**Cause.** Inferred, since the leader logs no reason for an eviction that it does not make. By reading, there are two gaps, and either would do.

- A task that waits for its state to spill leaves the event loop idle, which is not lost time. [wide-34](wide-34-stopped-disk-under-spilling-state.md) counts that wait only once no write has ended for three seconds, and this disk ends one every half second.
  So such a worker is evicted only if the disk happens to hold up its event loop too.
- Nobody is evicted as slow unless two thirds of the workers lose little time, which on full cores may never be so ([wide-33](wide-33-slow-worker-let-in-again.md)). Payments had waited up to 3.1 s before the fault.

**Fix.** None, and none was tried. A sound disk that is only busy holds tasks up for most of their time too, as the status showed for the other workers in one of those runs. A rule that blames a worker for that needs a measure of the disk itself,
beside the other workers', or it would evict during every overload of a state that spills.

**Test.** `a_worker_whose_slow_disk_holds_a_task_up_most_of_the_time_is_replaced` is expected to fail. It shows the first gap, in the simulator's model of a worker, and not the waits.
