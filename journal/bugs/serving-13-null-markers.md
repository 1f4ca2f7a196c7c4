# serving-13: `\N` became text in an optional field

**Found by** the test of features and serving at dd40b911.

**Showed.** All payments with no device shared one.

**Cause.** Only an empty cell was a null.

**Fix.** That of [history-4](history-4-empty-cell-or-default.md), for a bare `\N`, `NULL` or `null`.

**Cost.** Those files need `--null`.

**Test.** The case "a null or text" and the case "a null marker" in `python/tests/test_backfill_files.py`.
