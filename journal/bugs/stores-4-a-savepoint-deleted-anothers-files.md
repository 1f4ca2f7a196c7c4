# stores-4: a savepoint that was held up overwrote and deleted another's files

**Found by** the test of a loaded cluster's stores, at dd40b911.

**Showed.** A command hung, and was run again. The first then woke, failed, and removed 42 of the finished savepoint's 43 files.

**Cause.** The place was found empty long before it was marked, and the mark was a plain write.

**Fix.** The marker is created exclusively, with a word of its own, and the place is listed again. Files and manifest are created, never replaced. Only the marker's owner finishes or removes anything (`export/reservation.rs`).

**Turned down.** Other file names in each savepoint. A loser's files would still match the patterns with which users read a table.

**Cost.** Three more calls to the store, which must support conditional writes.

**Test.** `tarn-savepoint/src/export/races.rs` runs three commands, in a seeded order of their calls to the store.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
