# guards-12: `tarn send` gave up at a proxy's 502

**Found by.** The test of guards at dd40b911.

**How it showed.** Across a restart of the launcher it ended with half its input sent.

**Cause.** It had a list of passing failures of its own.

**Fix.** All commands use `Client::may_pass`.

**Cost.** None.

**Test.** `send_outlasts_a_proxy_whose_job_is_away`.
