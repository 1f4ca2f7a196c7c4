# guards-5: a command gave its token to whoever held the port

**Found by.** The test of guards at dd40b911.

**How it showed.** While the job was down, `nobody` listened on its port and got the admin token from `tarn status`.

**Cause.** Plain HTTP does not show who answers, and the client preferred the admin token.

**Fix.** The client's connector checks the user of a loopback server before it sends anything, with or without a token, since `tarn send` has records to give away. Until a connection is accepted it is its listener's. `tarn status` and `tarn tail` prefer the read token.

**Cost.** Whoever uses a job of another user, even as root, gives `--job-uid`. With both variables set, `tarn status` needs `--token` to name hot keys. `curl` and browsers stay as they were.

**Test.** `a_command_sends_nothing_to_another_user_unless_that_one_is_named_and_then_the_lesser_token`.
