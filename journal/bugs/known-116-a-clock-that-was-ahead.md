# known-116: a clock that was ahead for ten seconds left the job ahead

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** Under `tarn run`, the clock was a day ahead for 15 s. An hour's timer fired, and the job stayed a day ahead, with no warning.

**Cause.** The job [follows a majority of clocks](../job-time.md), to catch up after its virtual machines were paused. On one machine with no brokers, one clock is that majority.

**No rule can tell the two apart.** In both, the system clock jumps and no other clock does. Whatever time the job waits, a wrong clock may last longer. Never following would leave every job behind whose virtual machine has slept, which is far more common.

**Fix.** Once the clock is right again, the job does know. If most hosts have been over five seconds behind its time for ten seconds, and by no more than it was moved, it fails, and names the restart. With Kafka the brokers must be behind too.
Clocks that fall behind a time that was never moved, or further than it was, give only a warning, since they are the ones in doubt. Moving the time back by itself was not chosen, since stages are promised that it never does.

The sum of the moves passes between leader and workers, so a new leader knows it. It could not go in the clock's reading, which every release must read.

**By contract,** the job follows the wrong clock while that lasts and for ten seconds more, so timers can fire early. The sum does not pass through `tarn upgrade`, so after one there is only the warning.

No test can be expected to fail for the jump itself. Its inputs would be those of `overdue_timers_fire_once_when_every_host_s_clock_has_left_the_job_behind`, which demands the opposite.

**Tests.** The last two in `crates/tarn-cli/tests/cli/clocks.rs`, and the last in `crates/tarn-runtime/src/clock/tests.rs`.

**The reproducer** now runs as an adapted copy. The original sends a record after the clock has gone back and demands its output, but the job has failed by then. The copy demands that failure, restarts the job, and then demands the true time.
