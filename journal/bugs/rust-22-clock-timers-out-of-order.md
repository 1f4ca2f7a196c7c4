# rust-22: overdue clock timers fired out of order

**Found by** the test of graphs and types at dd40b911.

**Showed.** After a stop, a timer for 10.5 s saw 1 of the 10 ticks before it.

**Cause.** All overdue timers were taken before any ran.

**Fix.** Both kinds of timer are taken one instant at a time. A clock timer that sets another for no later instant leaves that to the next step, as before.

**Cost.** Rows are found together only for timers of one instant. Kestrel's `cost_of_a_payment` did not rise with this and the other fixes of timers and `reorder`: a median of 1,925 ns (1,895 to 1,995) against 2,045 (1,908 to 2,394), in five runs each on an idle 32-core EPYC. State on disk was not measured.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_punctuality.py`.
