# fixes-107: a live source followed a history that had gone on

**Found by** the test of [rust-19](rust-19-frozen-history.md)'s fix, before any release.

**Showed.** After a rescale, the live source's punctual records were late. And a steady flow of old records held the live windows back (fixes-110).

**Cause.** A reshaped source waits for its turn again, and follows the history's watermark meanwhile. That was harmless while the watermark was frozen.

**Fix.** It does not follow a history that has gone on, and a partition that has been read follows none that may.
Such a history also never counts as having woken beside a live source. Under a steady flow its branch would never catch up, and would hold the live windows back.

**Cost.** None on a record's path.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs`, and a unit test in `watermark.rs`.
