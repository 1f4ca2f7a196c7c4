# A peer that hung up was said to lack `--tls`

**Found** by reading logs at dd40b911.

**Showed.** A probe of a port, or a process that was exiting, was logged with advice about `--tls`.

**Cause.** Every failure of a handshake had that advice.

**Fix.** A caller gets it only for invalid data. For a server that hangs up, the line names the other causes too, since one without TLS does just that.

**Cost and limits.** None.

**Test.** `only_a_caller_that_sends_plain_text_is_said_to_lack_tls`.
