# stores-5: a command did not outlast the coordinator that it was given

**Found by.** The test of stores under faults at dd40b911.

**How it showed.** `tarn savepoint` threw away a finished export when the leader died or hung.

**Cause.** The client knew one address, forgot between requests that the job had answered, and spent all its patience on one silent request.

**Fix.** Coordinators name each other in a header. A command that reaches one at its own address goes on, after a failure, at whichever other answers a probe first. What it has learnt lasts for the whole command, and its patience counts from the first failure.

**Turned down.** Trying the others in turn. A test of upgrades in `releases.rs` showed that one which is paused then uses up all the patience.

**Cost.** None. Behind a proxy, a tunnel or another name a command keeps to its `--url`, since the other addresses may lead elsewhere.

**Test.** `a_command_goes_on_at_another_coordinator_when_the_one_that_it_was_given_dies`.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
