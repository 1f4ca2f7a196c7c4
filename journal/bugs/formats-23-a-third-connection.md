# formats-23: a job with one writer needed three connections

**Found by** the test of formats at dd40b911.

**Showed.** With a limit of two it never started.

**Cause.** A worker read the claim on a new session, while it held its writer's.

**Fix.** It reads on the writer's. The manual counts the leader's.

**Cost.** None.

**Test.** `a_writer_needs_no_second_connection_...` in `tarn-connectors/tests/postgres/errors.rs`.
