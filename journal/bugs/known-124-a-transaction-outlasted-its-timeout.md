# known-124: a backlog that outlasted the transaction timeout was never committed

**Found by** the test of admitted limits at dd40b911.

**Showed.** 15 messages were committed after four minutes, while the log grew to 14,640.

**Cause.** Each try took the same 8 MiB.

**Fix.** A writer's first transaction has about 512 KiB, and later ones are sized to take a sixth of the timeout. If even the smallest outlasts it, as one large step's may, the next writer commits those frames in pieces of 128 KiB. Each goes to one partition, so that it cannot be torn, and the position says how far each partition has come.

**Cost.** One more transaction for a backlog after a takeover. A step that is too large first waits out one timeout.

**Test.** `a_backlog_is_committed_in_transactions_that_start_small` in `tarn-connectors/tests/kafka/output.rs`, and `the_output_of_one_step_...` in `slow.rs`.
