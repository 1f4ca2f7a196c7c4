# handshake-flood: strangers' TLS handshakes ran on the thread that issues ticks

**Found by** a reading of the code, and then measured on loopback.

**Showed.** Four processes that each repeated one ClientHello, with no certificate, kept that thread of the leading coordinator busy for 81 to 100% of the time.

**Cause.** A coordinator has one runtime with one thread, which also agreed on keys and signed.

**Fix.** A process makes its callers' handshakes on one thread of their own (`transport/aside.rs`). Evicting a connection ends its handshake, as before.

| | handshakes a second | on the thread that issues ticks, for each | that thread was busy |
| --- | --- | --- | --- |
| before | 1,466, 1,714 and 1,514 | 649, 559 and 506 µs | 100, 100 and 81% |
| after | 2,177, 1,109 and 2,031 | 147, 144 and 132 µs | 41, 25 and 35% |

These are runs of four seconds in turn, on a machine that others were using. The old build was optimised and the new one was not, so the second row is an upper bound. The times of ticks were not measured.

**Test.** `a_callers_handshake_is_not_the_work_of_the_thread_that_accepts` in `crates/tarn-cli/tests/cli/transport.rs`.

**Cost.** One more thread in each process that has TLS, and two changes of thread for each connection.

**Left.** The thread that issues ticks still accepts and closes each connection, so a flood of bare connections can load it, as the page on security says.
