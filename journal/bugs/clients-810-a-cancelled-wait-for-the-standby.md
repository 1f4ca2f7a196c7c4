# clients-810: a commit counted as done when its wait for the standby was cancelled

**Found by** [a test of PostgreSQL's failover](../audit-of-clients.md), once, and then by a test with the real server.

**Showed.** `pg_cancel_backend` ended a commit's wait for a synchronous standby. After a failover to that standby, the job stopped for lost transactions.

**Cause.** The server then confirms the commit with only a warning, and Tarn ignored all warnings.

**Fix.** A session ends at a warning from the server's routine `SyncRepWaitForLSN`, whose name does not depend on the server's language. That comes before the confirmation, so the commit counts as in doubt. The next writer's fence is a write, which waits until the standby has all that came before it.

**Test.** `a_commit_is_not_taken_as_done_when_its_wait_for_the_standby_is_cancelled` in `tarn-connectors/tests/postgres/errors.rs`. It has no failover.

**Cost.** Cancelling that wait no longer lets output go on without the standby. To do that, change `synchronous_standby_names`.
