# guards-6: a checkpoint gave away what `os.urandom` gave and would give

**Found by.** The test of guards at dd40b911.

**How it showed.** From one checkpoint's files, five earlier and five later keys were worked out.

**Cause.** A task's memo had its secret, which lasted as long as the primary.

**Fix.** The first step after each cut draws and logs a new secret, so no memo needs one. Its place in the memo holds zeros, which keeps the layout; what format 23 has there is ignored. The ledger still has the secrets since it was last trimmed.

**Turned down.** Hashing the secret forward at each cut would hide only the past.

**Cost.** 40 bytes in a Python task's log for each cut that a step follows. Rust tasks cannot read the secret, and draw no more than before.

**Test.** `test_a_checkpoint_has_no_secret_that_was_or_will_be_used`.
