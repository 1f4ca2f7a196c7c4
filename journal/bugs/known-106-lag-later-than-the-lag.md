# known-106-lag: a record that was later than `lag` was answered without its history

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** On a key with 18 records, one that was 30 hours late got a count of 1 and not 2, with no mark.

**Cause.** Its range had been dropped, since state is bounded, and nothing showed that.

**Fix.** What is dropped leaves [a trace](fixes-401-none-without-a-loss.md). A record that is later than `lag` gets `None` for each range that meets what has been dropped, and still counts for the others. A key with up to 32 buckets drops nothing, and so answers in full.

**Not chosen.** Failing the record was tried. It stopped a job without dead letters that read two sources side by side in a backlog, and it takes the record out of later answers.

**Keys that were removed as idle** stayed open at first, since with bounded state some key that was removed looks like one that never came. The answer to that is to say "unknown". A removal raises one of 1,024 cells, chosen by the key's hash,
to the key's newest time. A record whose range reaches its cell's time gets `None`. No record within `lag` can, since a key goes only after its longest range and `lag` more.

- The time is capped by when the key was last seen, or one record from the future would withhold everyone's answers.
- The cells are in the stage's memo, and not in rows. So they pass through savepoints and imports with no new table, and merge by their maxima at a rescale. Each cut carries up to 7 kB more.
- A rule by the cells alone would fail after an upgrade from `1h` to `30d`: every punctual record would reach what had been removed, and get `None` for a month. So the stage also keeps the latest time at which a range *that it had then* lacks anything.
  That is the only number that an ordinary record is compared with.
- In a job with many keys all cells soon come close to the newest removal, and then any record that is later than `lag` may get `None`. More cells would only put that off.

**Cost.** A sparse key keeps up to 16 more buckets. Code that compares a count fails on the `None`. What dd40b911 dropped, and the keys that 519d9e4a or an earlier release removed, have left no trace.

519d9e4a does store when its last timer for forgetting was due, and an upgrade could raise every cell to that. But it is a time of the clock, and the removed keys' event times are gone.
A job whose event times are in the past, as in a replay, would then get `None` for every record. So the facts that a fix needs no longer exist, and it was not built.

**Tests.** `answers_to_late_and_future_records_are_those_of_a_plain_query`, `a_record_that_comes_after_its_key_was_removed_as_idle_gets_no_value_that_lacks_history` and `what_was_removed_as_idle_costs_a_longer_range_no_punctual_answer`, in `crates/tarn/tests/jobs/features.rs`.
