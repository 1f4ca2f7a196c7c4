# rust-22: overdue clock timers fired out of order

**Found by** the test of graphs and types at dd40b911.

**Showed.** After a stop, a timer for 10.5 s saw 1 of the 10 ticks before it.

**Cause.** All overdue timers were taken before any ran.

**Fix.** Both kinds of timer are taken one instant at a time. A clock timer that sets another for no later instant leaves that to the next step, as before.

**Cost.** Rows are found together only for timers of one instant. It was not measured.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_punctuality.py`.
