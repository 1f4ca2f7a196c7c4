# formats-11: a frozen host hid the promoted standby

**Found by** the test of formats at dd40b911.

**Showed.** No row came in 130 s.

**Cause.** The library's timeout covers only TCP's handshake, which a frozen server's kernel completes.

**Fix.** Hosts are tried one by one, and the next begins once a login has taken the timeout (`postgres/hosts.rs`).

**Cost.** None. A session that is open on the frozen host is still given 30 s.

**Test.** `a_frozen_host_does_not_hide_the_next` in `tarn-connectors/tests/postgres/errors.rs`.
