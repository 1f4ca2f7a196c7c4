# A start from a savepoint did not notice lost output

**Found by** the review of the fix of [admin-1](admin-1-savepoint-after-a-restored-table.md).

**Showed.** `--from` ran on though a stream had lost output from before the savepoint, or a table had lost rows from before an upgrade.

**Cause.** A savepoint had only the counts of the present version's table sinks.

**Fix.** It also has those of earlier versions, and the end of each output partition with a landmark (`output_ends.rs`). Going back and moving compare them.

**Cost.** One fetch for each output partition in a savepoint. A savepoint of an earlier release has nothing to compare: it has neither counts nor ends, so a store that has lost output looks like one that never had it.
That is a contract, since the store has broken its own. The question before such a start says that it cannot be checked.

**Test.** `test_a_start_from_a_savepoint_notices_...` in `python/tests/test_kafka_changes.py`. `python/tests/test_postgres.py` has the table.
`test_the_question_says_that_an_earlier_releases_savepoint_cannot_show_lost_output` pins the contract.
