# known-110: a deleted key came back after an hour

**Found by** the check of admitted limits at dd40b911.

**Showed.** An older value in another partition, 61 minutes after the tombstone, was applied.

**Cause.** The stamp of a deletion was forgotten by the clock.

**Fix.** A task forgets a deletion only once it has 100,000 later ones, and the hour has passed too.

**Still open** beyond that count. Keeping every deletion would let a table of short-lived keys grow without end. Waiting until every partition's timestamps have passed proves nothing, since they need not rise.
Setting aside every value older than a forgotten deletion would refuse the sound records of any writer that keeps its timestamps.

No bounded memory can do it. A task that has fewer bits than there were deletions is in one state after two different sets of them. For a key that is in only one set, the same older value must then be dropped after that set and applied after the other.
So it must grow, refuse sound values, or err.

**Cost.** Up to 100,000 small rows and timers for each task, with the deleted keys in them. The memo counts them, behind a mark that old memos do not have.

**Tests.** `crates/tarn/tests/jobs/tables.rs`, with one that is expected to fail, and `python/tests/test_punctuality.py`.
