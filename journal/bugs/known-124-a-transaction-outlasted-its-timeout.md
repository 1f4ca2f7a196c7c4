# known-124: a backlog that outlasted the transaction timeout was never committed

**Found by** the test of admitted limits at dd40b911.

**Showed.** 15 messages were committed after four minutes, while the log grew to 14,640.

**Cause.** Each try took the same 8 MiB.

**Fix.** A writer's first transaction has about 512 KiB, and later ones are sized to take a sixth of the timeout.

**Cost.** One more transaction for a backlog after a takeover. One step's output is not divided.

**Test.** `a_backlog_is_committed_in_transactions_that_start_small` in `tarn-connectors/tests/kafka/output.rs`.
