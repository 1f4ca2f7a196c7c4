# clients-217 to clients-221: ways past the check for dropped tombstones

**Found by** the test of the fix of [brokers-1](brokers-1-a-dropped-tombstone.md). In the first four a deleted key was still joined, with no warning.

| id | showed when | cause | fix | cost |
| --- | --- | --- | --- | --- |
| 217 | `delete.retention.ms` was raised after the refusal | The check went by the present setting | A landmark keeps the setting. Only `trust.tombstones` waives the check | A request for each partition every ten seconds |
| 218 | A savepoint's table was read over from `earliest` | The source had lost its landmarks | The import is refused if the savepoint is older than the retention | None |
| 219 | The leader changed during a first load | Each replica is compacted by itself | The load counts its messages, and fails if a new leader has fewer | That part is read again. The load also fails if only updates were compacted |
| 220 | A `Changelog` source fed `process` | Only sources that are loaded first were checked | Every `Changelog` source is | Such a job can now fail after a long stop |
| 221 | A Python job followed the refusal's advice | It had Rust's calls | It has the job's own language | None |
| 228 | A stopped job's table had 64 partitions, and the job went on before it failed | They were vetted in turn, for five seconds at most | They are vetted together, and one at its end needs no fetch | None |
| admin-210 | `--from` an old savepoint was refused, and the job's present state was gone | The check came after the import's swap | The import makes it first | None |

admin-211 is the same as 218. 228 has no test of its own.

**Tests.** `tarn-connectors/src/changelog/tests.rs` has 217 and 219, and `python/tests/test_tombstones.py` the others.
