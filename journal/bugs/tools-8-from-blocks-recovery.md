# tools-8: a job with `--from` in its settings cannot recover its record

**Found** by the test of savepoints at dd40b911.

**Showed.** With the id of `--recover-record`, the job was refused and told to go back to its savepoint. Under `tarn run` it was asked for the id that it had.

**Cause.** The note of an import was a subrecord that was not backed up, and the launcher imported before anything had recovered the record.

**Fix.** The swap that makes an import also notes it, in the record. An import begins with any recovery that has been consented to.

**Cost and limits.** Subrecords cannot be listed, so a migration moves only the note of the `--from` that the job has at that time. Other notes are still read where they are.

**Tests.** The first two tests of `cli/beginnings.rs` keep every consent in a job's command through restarts, an upgrade, a renewed savepoint and two losses of the control store, in a seeded order.
