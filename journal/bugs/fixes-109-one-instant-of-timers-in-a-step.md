# fixes-109: clock timers crawled if each set one for its own instant

**Found by** the test of [rust-22](rust-22-clock-timers-out-of-order.md)'s fix, before any release.

**Showed.** 8,560 of 50,000 timers fired in 20 s.

**Cause.** A step stopped firing for all keys as soon as a timer had set one that was no later.

**Fix.** It stops only at its budget, or once it has fired the instant of its own clock.

**Cost.** A timer that always sets another in the past uses up every step's budget, and later timers never fire.

**Test.** `crates/tarn/tests/jobs/punctuality.rs`.
