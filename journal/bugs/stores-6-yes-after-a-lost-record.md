# stores-6: a `--yes` that stays in a command repeats output when etcd is lost

**Found** by the test of a loaded cluster under faults at dd40b911.

**Showed.** A job had gone back with `--from SAVED --yes`. etcd came back empty, and the same command committed 100 inputs again and retired the run.

**Cause.** Only etcd remembered the import. Without it the command looked like a move, and `--yes` answered a question that nobody had seen.

**Fix.** A run's imports are in its record, and so in the record's backup and in its savepoints. Before a move, `import/consent.rs` asks those whether the old run started from the same URL.
For the time that neither covers it goes by the output's claim, whose sinks count afresh after any import. If the run may have, only an id that names it consents.

**Cost and limits.** A second move from one URL needs `--go-back`. So does a move after an upgrade, if the old run's backups are out of reach.

**Tests.** The first two tests of `cli/beginnings.rs` keep every consent in a job's command through restarts, an upgrade, a renewed savepoint and two losses of the control store, in a seeded order.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
