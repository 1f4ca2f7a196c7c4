# clients-606: a gateway that left cut its calls

**Open.** Found by a test of gateways at 446ea3de.

**Showed.** After SIGTERM, a call with a `Tarn-Deadline` of five seconds lost its connection with no answer. So did the last call of each of eight callers that kept their connections open, as the manual asks. A retry is safe, but these callers got no fallback.

**Cause.** The gateway sleeps for two seconds and its endpoints' longest deadline, and exits (`gateway/process.rs`). It takes calls to the last moment, never asks a caller to close its connection, and does not count a call's own deadline.

**The likely fix.** Answer with `Connection: close` once it is leaving. After the two seconds take no more calls, and exit when none is waiting.

**Test.** `test_a_gateway_that_leaves_answers_the_calls_that_it_has_taken` in `test_known_issues_clients_6.py`, for the long call.
