# upgrades-702: a rounded cast replaces an exact one

**Found by** a test of SQL's casts with real processes, at 28064712.

**Showed.** `SELECT CAST(note AS TIMESTAMP(3)), CAST(note AS TIMESTAMP)` gave the rounded time in both columns. The rounding is new since f3504233.

**Cause.** `Scope::visit` in `crates/tarn-sql/src/expression/mod.rs` gives the rounded cast the meaning of the exact one, so that stored state is kept. But values with one meaning share one slot, and the first is used for both.

**Fix.** A `Meaning` has a second hash, which differs only if such a cast is in it. Meanings are compared by both, so nothing is shared. Only the first is stored, so a released job keeps its state. Where both casts would have one id, the rounded one takes its second hash.

**Not chosen.** A meaning of its own for the rounded cast, which would refuse each released job that has one in a key or an aggregate.

**Tests.** `test_a_cast_to_milliseconds_is_not_taken_for_the_exact_one` in `python/tests/test_sql_values.py`, with keys, aggregates, frames and a union.
