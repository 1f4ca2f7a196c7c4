# audit-3: a worker whose machine had been suspended stayed behind for good

**Showed.** After 20 s of suspension, a key's clock went back by 20 s.

**Cause.** The time was counted on a clock that stops in a suspension, and the difference from the system's was taken for a jump.

**Fix.** It is counted on `CLOCK_BOOTTIME`. A paused virtual machine stops that too. So a process that has been evicted, or whose system clock is
ahead of it, also takes [the job's time](known-5-first-clock-wrong.md) from any other that is over a second ahead. A job that is paused whole, with
nothing to count the pause, cannot tell it from a jump. [The leader moves its time](../job-time.md).

**Test.** `a_clock_that_stood_still_catches_up_at_either_end`, `a_clock_that_runs_fast_takes_no_other_with_it`. No test suspends a machine.

**Checked.** Its reproducer was run again, and passes.
