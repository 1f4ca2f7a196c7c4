# known-126: `reorder` changed a fixed hasher's order in a replay

**Found by** the check of admitted limits at dd40b911.

**Showed.** A job that listed such a map failed at its first rollback.

**Cause.** A waiting record was encoded and decoded again at each cut, and a replay has other cuts.

**Fix.** It stays in its first bytes, and is decoded as it leaves. The stored bytes are as before.

**Cost.** Still one encoding and one decoding for each record that waits. [Kestrel is no slower](rust-22-clock-timers-out-of-order.md).

**Tests.** `crates/tarn/tests/jobs/punctuality.rs`.
