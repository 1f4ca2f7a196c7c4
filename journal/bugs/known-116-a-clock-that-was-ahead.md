# known-116: a clock that was ahead for ten seconds leaves the job ahead (open)

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** Under `tarn run`, the clock was a day ahead for 15 s. An hour's timer fired, and the job stayed a day ahead, with no warning.

**Cause.** The job [follows a majority of clocks](../job-time.md), to catch up after its virtual machines were paused. On one machine with no brokers, one clock is that majority.

**No rule can tell the two apart.** In both, the system clock jumps and no other clock does. Whatever time the job waits, a wrong clock may last longer. Never following would leave every job behind whose virtual machine has slept, which is far more common.

**Done.** The status now warns while the job's time is over five seconds ahead of most hosts. Moving it back by itself was not chosen, since stages are promised that it never does.

**Test.** `a_job_whose_time_is_left_ahead_by_a_clock_that_was_wrong_says_so`, in `crates/tarn-cli/tests/cli/clocks.rs`, shows both the bug and the warning.
