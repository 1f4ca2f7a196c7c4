# rust-17: copies of broadcast state differed for good

**Found by** the test of graphs and types at dd40b911.

**Showed.** Two streams set the same rules, and three tasks differed in up to 1,008 of 10,000.

**Cause.** Where stamps do not decide, arrival does, and each task had its own order of arrival.

**Fix.** Changes that do not come straight from one source pass through a single task first.

**Turned down.** Letting timestamps decide between streams: one may be a copy that was made later, and what a stage with state gives has none.

**Cost.** One more hop for those changes, and another plan. Copies that differ already are not mended.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs`.
