# waits-24: `tarn stop` reported a failure if it stalled for a second, though the job had stopped

**Showed.** Found by reading. With the command paused for five seconds after its first answer, the job stopped and `tarn run` exited with 0. The command then ended with 1: "nothing answers".

**Cause.** The command asks again every 100 ms until it hears that the job has stopped. The launcher stayed for one second after the end, whether or not it had said so.

**Fix.** If the last answer to a stop or a cancel was to ask again, the launcher stays until it has given a final one, for 15 s at most.
Once it knows of the end, it refuses an upgrade, and says to start it again first.

**Test.** `a_caller_that_stalls_during_a_stop_still_hears_that_it_is_done`, and `one_that_never_asks_again_does_not_keep_the_launcher_for_ever`. The first fails with
the old launcher. Both passed 20 times of 20 on crowded cores, and the paused command now ends with 0.

**Cost.** If the caller goes away during a stop, `tarn run` exits 15 s later than it did.

**Second fix.** A caller that stalled for longer still found nobody, and so did the slower of two. So the command now also asks for `GET /end`, whose answer comes when the job has ended, and waits in the
caller's own socket for as long as need be. It goes by that answer if nobody is there. If there is none, as when the launcher was killed, it says that the request was accepted and may have been carried out.
Its 15 s of patience count from its first failure, so that its own stall does not use them up. That costs 15 s more if a server answers and then hangs.

**Its tests.** `a_caller_that_stalls_until_the_launcher_has_gone_hears_that_the_job_has_stopped` and `so_does_the_slower_of_two_callers`, which both fail if that answer is ignored.
`a_late_caller_does_not_take_a_cancel_for_its_stop` and `nor_a_launcher_that_was_killed` show that it claims no stop that it has not heard of.

**Checked.** A second review, by reading, found that the launcher still took an order to upgrade while it waits (`look_after`), and a stopped job accepts that. The new version then ran, but
the wait went on to its end, and the launcher exited as if the job were still stopped. Hence the refusal (`an_upgrade_is_refused_while_the_launcher_waits_for_that_caller`). That test fails with the old launcher, and passed 24 times of 24 on crowded cores.

An independent review of the second fix found [waits-48](waits-48-late-stop-behind-a-proxy.md), and otherwise no wrong report. `/end` needs the read token. 800 callers of it took no more files than the port's
limit, gave them back, and kept no stop out. It said nothing through an upgrade, or of a launcher that was ended by a signal. A stop outlasted its leader, at the launcher and at a spare coordinator. The new command
stopped and cancelled a job of the old launcher, and the reverse. A job that fails during a stop was only read. If `tarn run` is started again while a caller stalls, the caller may report the first run's stop.

The tests that wait for the launcher to go gave up in 2 runs of 16 at a load of 550, with one minute for both the stop and the launcher's 15 s. The cause was not found; a checkpoint's threads have the lowest priority.
They now wait for each in turn. After that they passed 26 times each, and the other three 20 times, at a load of 250 to 470.
