# core-3: a drain just after another worker's SIGTERM was accepted

**Found by** the test of the core under faults, at dd40b911.

**Showed.** With one host to spare, a drain 10 ms after another worker's SIGTERM was accepted, and the job lost its protection.

**Cause.** That worker's report had not yet reached the leader.

**Fix.** The leader waits for half a silence, and a second at most, before it judges a drain. A signal has no answer, so one that takes longer to be handled comes after the drain. That is a SIGTERM with no host to spare, which cannot be refused.

**Cost.** Each answer to a drain takes 250 ms longer.

**Test.** `so_does_a_sigterm_that_another_worker_has_yet_to_report`, in `tarn-cli/tests/cli/operations.rs`.
