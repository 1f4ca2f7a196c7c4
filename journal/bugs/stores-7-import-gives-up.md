# stores-7: an outage during an import leaves coordinators refusing for good

**Found** by the test of a loaded cluster under faults at dd40b911.

**Showed.** S3 was away for ten seconds during a start from a savepoint. The job stayed failed.

**Cause.** Every error of an import became a refusal.

**Fix.** Uploads are repeated for five seconds. After that the command exits with a code of its own, and a coordinator logs why and imports again. Calls to the other stores are repeated as elsewhere.
Repeating uploads for ever was rejected, since wrong credentials look the same, and `tarn run` would then wait in silence.

**Cost and limits.** A longer outage loses the import's work so far. `tarn run` and `import-share` exit with the error.

**Tests.** `an_import_outlasts_an_outage_of_the_store_and_needs_its_settings_only_at_the_coordinator`.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
