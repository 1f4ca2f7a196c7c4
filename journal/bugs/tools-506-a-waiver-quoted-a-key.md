# tools-506: a recovery kept an error that quoted a key

**Found by** a test of the operator's tools with real processes.

**Showed.** A stage failed with a card in its error, and the operator ran `tarn recover`. After an erasure, the card was still in the status, the control store and the backups of the job's record.

**Cause.** A waiver kept the failure's whole text, and no erasure reaches the record.

**Fix.** A waiver keeps only the kind of failure. The migration to stored format 29 drops the texts of earlier waivers. To drop them at an erasure instead would have left them in each revision that the control store has written since.
The record of a job that has failed still has its error, so a control store's old revisions can have that.

**Test.** `test_a_recovery_keeps_no_key_that_its_failure_has_quoted` in `python/tests/test_erasure_reach.py`. The migration's step has none.

**Cost.** The error's own words are only in the leader's log.
