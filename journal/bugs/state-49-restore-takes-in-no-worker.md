# state-49: a restore takes in no worker until it has ended (open)

**Showed.** With 10 GB for each worker, two emptied machines were back four seconds into a rollback, and stood idle for its other 46 s. The lost task went to a survivor, which dropped a former standby's 10 GB to make room. Those were copied again afterwards.

**Cause.** A rollback waits a second for restarted workers. After that, members are admitted only as cuts complete, and a restore has none.

**Fix.** None. The empty machine's download would have taken as long, so waiting for it costs output time in order to spare a later copy. Taking it in would shorten the rollback only where lost tasks outnumber the survivors.

**Test.** `a_long_restore_takes_in_a_worker_that_restarts_meanwhile`, in the simulator's `known_issues.rs`, is expected to fail.
