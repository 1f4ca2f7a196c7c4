# rust-2: a short branch's watermark passed a long branch that was waking

**Found by** the test of graphs and types at dd40b911.

**Showed.** Totals of 1 for 5, in nine of ten minutes.

**Cause.** A waking takes a tick for each vertex. The end of the long branch still said that it was idle, and was passed over.

**Fix.** A vertex counts as idle only if all that feed it do in the same tick, and it has caught up with them.

**Cost.** One pass over the vertices for each step of a task that has several upstreams, one of them idle and no source.

**Tests.** `crates/tarn/tests/random_graphs.rs`, whose watermarks take a tick for each vertex, and a unit test in `watermark.rs`.
