# tools-606: a renewed certificate that the job's own processes refuse is taken

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** A running job's certificate was replaced by one of an authority that its `ca.crt` lacks, or by one that is good only for a server. The processes took it, and the status said `protected` with no warning. After one worker was killed, the two others could not connect to make standbys, and the job stayed unprotected. With a sound certificate it is protected again.

**Cause.** `Transport::load` in `tarn-connectors/src/transport/mod.rs` checks the certificate's name and its key, but not its chain or its uses.

**Likely fix.** Verify the new chain against the new authorities, both as a server's and as a client's, before it replaces the old.

**Test.** `test_a_renewed_certificate_that_the_jobs_own_authority_refuses_is_not_taken` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
