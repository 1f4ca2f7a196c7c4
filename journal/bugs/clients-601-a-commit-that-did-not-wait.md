# clients-601: a commit did not wait for the standby, or for the disk

**Found by** a test of PostgreSQL's failover at 446ea3de.

**Showed.** A server had `synchronous_commit = local` and a synchronous standby. The standby stalled, the primary was killed, and the standby was promoted. It lacked 20 of the 30 rows that Tarn had committed.
On another server the setting was turned off by a reload while the job ran. A crash then lost 10 and 13 of 30 rows, with a `wal_writer_delay` of ten seconds.
Each time the job noticed the loss and failed. With `off` from the start, nothing was lost in either case.

**Cause.** A session set `synchronous_commit` only if it was exactly `off` at the login (`SESSION` in `postgres/server.rs`). `local` waits for no standby, and a setting that the session has not made follows each reload.

**Fix.** Each session sets it, to `remote_apply` if it is that, and otherwise to `on`.

**Cost.** Where the level was `local` or `remote_write`, a commit now waits for the standby's disk, and output waits while a synchronous standby is away.

**Test.** Two in `test_postgres.py`, whose rows show the level of their own transactions.
