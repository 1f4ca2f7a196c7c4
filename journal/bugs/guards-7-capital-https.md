# guards-7: `HTTPS://` let a command leave TLS

**Found by.** The test of guards at dd40b911.

**How it showed.** A command followed a spare to the leader's plain port, with the admin token.

**Cause.** One test of the scheme went by the text, and the other by the parsed URL.

**Fix.** The client keeps whether it was made for TLS.

**Cost.** None.

**Test.** `a_command_does_not_follow_a_spare_out_of_https_however_that_is_spelt`.
