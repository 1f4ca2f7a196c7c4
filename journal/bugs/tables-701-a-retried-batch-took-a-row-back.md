# tables-701: a batch that is written twice takes a row back for good

**Found by** a test with the real connector, PostgreSQL and Kafka.

**Showed.** The broker hung for 7 s, and Kafka Connect sent a batch again, since its producer is not idempotent by default. The batch had an incremental snapshot's rows, then an update of one and a deletion of another.
The job ended with the old value and with the deleted row, and gave no warning. A long `linger.ms` and a short `request.timeout.ms` made the moment easy to hit. Without the hang the table was right, and f3504233 was right with it.
By reading the code, any copier that repeats messages as they were does the same, as MirrorMaker does after a crash.

**Cause.** A snapshot's row is always applied, and leaves the key's place as it is (`Table::take_in` in `format/debezium/table.rs`). The changes that are repeated after it are then dropped by that place. So the repeat is applied, but not what would put it right. The oracle never repeats a snapshot's row.

**Fix.** After a snapshot's row, a change in the same partition is applied whatever its place. If it is a repeat, the later ones are repeated too. The oracle now has such batches.

**A second fix.** That let repeats through after every snapshot, which brought [clients-504](clients-504-a-snapshot-erased-a-place.md) back. Its reproducer and 1 of the oracle's 6,000 histories showed it. Now only a snapshot's row that changes its key's row does so, which takes a hash of each row in untimed sources too.

**Test.** `test_a_batch_that_is_written_twice_…` in `python/tests/test_debezium_tables.py`.
