# core-510 and tools-509: other code changed a call that was waiting

**Found by** the tests of the core and of the tools, at f3504233.

**Showed.** Fixed code sent 1,005 cents under the key with which 1,500 had been charged. Code that no longer asked about a waiting read failed the job.

**Cause.** A new primary asked again about each waiting record, and compared nothing. It took a missing request for a stage that is not repeatable.

**Fix.** A write is held to the fingerprint that it waits with, and the job stops before it sends another. A replay holds writes that take no key to their requests too. A read that is no longer asked ends as `NOT_ASKED`. Two bits of a waiting call's clock reading now say whether it may write. A call of format 28 has neither, and passes for a read only if its whole service only reads.

**Cost.** A byte for each waiting call in a cut. A savepoint's changed write shows only once the job has started from it, and the old code can then go on.

**Tests.** `crates/tarn/tests/bank`, and `test_a_write_that_waits_in_a_savepoint_is_held_to_its_request`.
