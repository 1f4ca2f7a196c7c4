# clients-306: a row was refused because its parent was still with another writer

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** 15 and 31 of 100 valid lines went to `tarn_refused`.

**Cause.** Each table has its own writers, and a broken foreign key was at once the record's fault.

**Fix.** If another of the job's writers has the parent's table, the record waits for up to ten seconds (`postgres/parents.rs`).

**Cost.** A record that has no parent holds its table up that long. For ten minutes after that, a commit waits only half a second. **So it is not wholly fixed:** a parent that is later still has its child set aside. To know, a writer would need the read marks of the parent's writers, and one that has no rows tells none.

**Test.** `a_record_waits_for_a_parent_...` in `tarn-connectors/tests/postgres/errors.rs`. The rest is in `known_issues` there.
