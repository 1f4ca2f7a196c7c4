# tools-10: of two savepoints to one place, the complete one was overwritten

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** One command reported success, and the folder held the other's job.

**Cause.** That of [stores-4](stores-4-a-savepoint-deleted-anothers-files.md).

**Fix.** The same.

**Test.** `tarn-savepoint/src/export/races.rs` runs three commands, in a seeded order of their calls to the store.
