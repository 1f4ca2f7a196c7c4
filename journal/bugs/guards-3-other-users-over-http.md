# guards-3: any user of the machine could use a job's HTTP

**Found by.** The test of guards at dd40b911.

**How it showed.** With no settings, `nobody` read the input and had a record committed.

**Cause.** Without an admin token, all of loopback was let in.

**Fix.** As a connection is accepted, `transport/users.rs` asks the kernel, by `sock_diag`, who holds its other end. Any but the job's user and root gets 403. The kernel reports a closed socket as root's, so an end without an inode counts as nobody's.

**Turned down.** A token in the job's folder would add a step for `curl` and the console. `/proc/net/tcp` lists every socket for each question.

**Cost.** One netlink call for each connection; not timed. A proxy or a scraper of another user needs tokens. A request whose sender has closed its socket before it is accepted is dropped.

**Test.** `security/users.rs`.
