# known-7: a stage that segfaulted rolled the job back for ever, and nothing was named

**Showed.** One bad record killed 55 workers and caused 53 rollbacks in a minute, with no error and no warning.

**Cause.** The watchdog caught only SIGABRT, and only on the event loop. Nothing counted rollbacks.

**Fix.** `worker/signals.rs` also catches SIGSEGV, SIGBUS, SIGILL and SIGFPE, in a stage or in a lookup's service. A handler that was there before goes first, so
a fault that a virtual machine mends is no offence. The second offence fails the job by name, as for an abort.

For deaths that name nothing, such as a kill for memory, `coordinator/relapses.rs` fails the job at the fifteenth rollback in a row. A rollback counts only if
a worker was restarted for it, and the count starts afresh once the frontier has moved for half a second. So faults with any running between them never add up.

A crash on a thread of the job's own, such as a library's pool, counts against the stage that is asleep on the event loop for the next 40 ms,
as one is that waits for that thread. If there is none, a warning names the thread. That fails no job, since the thread may be Tarn's own and the fault the machine's: only the count of rollbacks does.

**Test.** In `limits.rs`: `and_one_that_follows_a_bad_pointer`, `and_a_service_that_does`, `and_a_stage_that_waits_for_a_thread_that_does`,
`a_thread_that_crashes_while_no_stage_waits_for_it_is_named` and
`a_job_whose_workers_die_unexplained_after_every_rollback_fails_and_says_so`. In `relapses.rs`: `only_deaths_with_no_running_between_them_add_up`.

**Cost.** A worker that crashes in a stage, or on another thread, ends 200 ms later, to send its report. A sound job whose workers are killed 15 times running, each time within half a
second of its return, fails until it is started again.

**Checked.** An independent review ran the first case again, which passed, and read the handlers and the count of rollbacks. It found nothing.

A second review found that a crash on a thread of RocksDB's was counted against whichever stage was asleep, so that two failed the job under an innocent name. Such a thread is now only named
(`so_is_one_of_the_engines_though_a_stage_is_asleep`). A Python service that crashed was named only as the thread `python`, and now counts against its own stage
(`test_a_service_that_crashes_is_named`).

A third review read that change, and ran nothing. The list of the engine's threads left out `liaison`, `http`, `disk-probe`, `disk-space` and `certificates`, so a crash on one of
those still counted against a stage that was asleep. That is [waits-22](waits-22-own-thread-blamed-on-a-stage.md).

**Last fix.** A stage that merely slept while a thread of the job's own crashed was said to have crashed, and the thread was not named. Nothing tells that sleep from a wait for the thread, since a stage may poll.
So the warning, the log and the error now say what is known: which thread crashed, and which stage was asleep. The error adds that the stage may have nothing to do with it. The second such crash still fails the job, as
the guarantees say of a stage that waits. The worker sends two messages that it already had, one after the other, so no format changes.
The test is `a_stage_that_only_sleeps_while_a_thread_crashes_is_not_said_to_have_crashed`. Its crash recurs until the job fails, so it does not depend on the scheduler.

**Checked.** An independent review ran that test with the old runtime, where it failed with `stage "obey" has cost the job two workers`. With the fix it passed 29 times on crowded cores.
The error now blames the thread, and names the stage only as asleep. A job whose own thread crashes twice beside a sleeping stage still fails, where beside a busy stage it would go on.
Such a crash also counts as that stage's first, so one true crash of the stage within ten minutes fails the job.

**The error names both deaths.** In that case it said that the stage had cost the job two workers, and left the thread out. If either death was a thread's, it now gives the cause of each, and says that the stage may have
nothing to do with the thread's. The test is `a_crash_beside_a_sleeping_stage_counts_but_is_never_said_to_be_its_own`, in `culprits/tests.rs`.

**Checked.** Counting a thread's crashes apart from the stage's own was tried, and an independent review took it out. A stage that crashed once itself and once on a thread that it did wait for then went on, against P36
and the guarantees. So did one whose pool names its threads otherwise than by number. No rule can spare the one stage and fail the other, since a stage that polls for a thread looks just like one that sleeps
beside it. The guarantees say so, and either way the job's own code has ended two workers in ten minutes. The new error came from the review, and [the last check of the promises](../../bench/results/earlier-promises.md) saw it give both causes.
