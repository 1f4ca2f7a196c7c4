# tools-511: records that waited in a savepoint's lookup were counted twice

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** The fourth payment had the count 7, after a start with the lookup in front of the count.

**Cause.** Only the lookup's name and types were compared.

**Fix.** A plan lists the stages with state, the lookups and the outputs after each lookup. Code in which one has crossed a lookup with waiting records is refused.

**Cost.** A savepoint from f3504233 has only the order of its stages, so an output that has crossed is not seen there.

**Test.** `nothing_that_counts_may_cross_a_lookup_in_which_records_wait`, in `crates/tarn/tests/waiting.rs`.
