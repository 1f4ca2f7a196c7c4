# clients-606: a gateway that left cut its calls

Found by a test of gateways at 446ea3de.

**Showed.** After SIGTERM, a call with a `Tarn-Deadline` of five seconds lost its connection with no answer. So did the last call of each of eight callers that kept their connections open, as the manual asks. A retry is safe, but these callers got no fallback.

**Cause.** The gateway sleeps for two seconds and its endpoints' longest deadline, and exits (`gateway/process.rs`). It takes calls to the last moment, never asks a caller to close its connection, and does not count a call's own deadline.

**Fix.** Once it is leaving, each answer has `Connection: close`. After the two seconds it reads no further request, and it exits when its last connection has ended (`Exit` in `tarn-runtime/src/http.rs`).

**Tests.** `python/tests/test_leaving_gateways.py`.

**Cost.** Each answer reads one shared flag. A gateway with no call that waits now exits after two seconds, and not after its deadline too.
