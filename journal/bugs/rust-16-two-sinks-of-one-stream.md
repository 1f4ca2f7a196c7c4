# rust-16: two sinks of one stream upset a key's order

**Found by** the test of graphs and types at dd40b911.

**Showed.** `1, 3, 0, 2` for `0, 1, 2, 3`.

**Cause.** Each sink wrote its whole batch in its turn.

**Fix.** Two sinks of one stream are a union. In one task their messages leave in the order of their ranks. Keyed branches that pass different tasks or lookups are refused, in the words of `union`. So are two that upsert into one table.

**Cost.** One more copy of each message, only for such sinks. Some jobs that ran are now refused, until they call `key_by` on a branch.

**Tests.** `crates/tarn/tests/random_graphs.rs`, `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_punctuality.py`.
