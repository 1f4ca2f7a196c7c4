# reports-502: MySQL's repeats took the table back

**Found by** a test with messages that were made by hand after Debezium's manual.

**Showed.** A blocked customer's payment passed.

**Cause.** Only `lsn` gave a change a place.

**Fix.** Each database has its own (`commit.rs`). Several changes of a key can share one, so only a change that is strictly earlier is dropped. MySQL's `row` is left out, since it begins anew within a compressed transaction.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** A repeat of a key's last change is given again.
