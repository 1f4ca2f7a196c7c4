# operators-101: the watermark passed the records that `reorder` held

**Found by** the test of operators at dd40b911.

**Showed.** After one dead letter, 289 of a key's 299 punctual records were late for the window after its `reorder`.

**Cause.** `reorder` held back only the read mark.

**Fix.** Each waiting record has a *hold* at the watermark before its step (`reorder/holds.rs`). The hold ends when the record leaves, or after the 35 seconds by which Tarn ends any wait that it will ever end.
Only a `reorder` that leads to a stage which goes by the watermark has holds.

**Turned down.** A hold without limit: one number that never comes would stop every window. Ending holds only with the read mark's timers: every short wait would delay windows by five seconds.

**Limit.** A record whose missing number is written over 35 seconds later can still be late.

**Cost.** Windows wait for as long as a record does. Such a job sets two timers for each record that waits, and has read marks even without dead letters. The memo is longer, and old ones are read as having no holds.

**Tests.** `crates/tarn/tests/random_graphs.rs`, `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_punctuality.py`.
