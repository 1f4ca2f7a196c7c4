# guards-4: the embedded log's port was open to every user

**Found by.** The test of guards at dd40b911.

**How it showed.** With all three tokens set, `nobody` read and appended input at the store's own port.

**Cause.** Without TLS, any well-formed call was trusted. The ports of workers and coordinators were as open.

**Fix.** `Transport::PLAIN` makes the check of [guards-3](guards-3-other-users-over-http.md), at both ends, so a process that dials a port which another user has taken sends nothing either.

**Turned down.** Certificates made by `tarn run` would cost encryption on every link, and leave out processes started by hand.

**Cost.** Up to two netlink calls at each end of a new connection. Processes of several users on one machine need `--tls` or `--insecure`.

**Test.** `every_port_between_the_jobs_processes_turns_another_user_away`.
