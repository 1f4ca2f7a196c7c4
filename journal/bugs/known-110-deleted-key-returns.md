# known-110: a deleted key came back after an hour

**Found by** the check of admitted limits at dd40b911.

**Showed.** An older value in another partition, 61 minutes after the tombstone, was applied.

**Cause.** The stamp of a deletion was forgotten by the clock.

**Fix.** A task forgets a deletion only once it has 100,000 later ones, and the hour has passed too.

**A second fix.** The hour was still the clock's, so an older value that waited in a backlog, through a stop or in a lookup could outlast it. Now it is the [read mark's](edges-101-forgotten-by-the-clock.md): a deletion stays until
all that was written up to an hour after its reading has reached the table. No sort holds the mark back for this, so [fixes-708](fixes-708-a-sort-beside-a-reorder.md) is no wider. The first test of it passed without the fix, since nothing gave the table a step in which to forget.

**Still open** is an older value that is *written* later than that, after 100,000 more deletions. Keeping every deletion would let a table of short-lived keys grow without end. Waiting until every partition's timestamps have passed proves nothing, since they need not rise.

**An attempt** was built, and undone. It kept a fixed number of cells, each with the newest timestamp of the forgotten deletions whose keys hash to it. A value for a key with no stamp was set aside unless it was newer than its cell.
A task had 150,000 deletions and forgot 50,000. Two hours later it was sent three sets of 5,000 values:

| set aside, of 5,000 | no cells | 4,096 cells | 1,048,576 cells (8 MiB) |
| --- | --- | --- | --- |
| Older values of forgotten keys, which must not count | 0 | 5,000 | 5,000 |
| New keys with the present time | 0 | 0 | 0 |
| New keys with timestamps from before the deletions, which are sound | 0 | 5,000 | 238 |

So it ends the wrong answer. But the last row is what a mirror that lags sends, and any writer that keeps its input's timestamps, and each of those refusals leaves the table wrong or stops the job. More cells only put that off, since they fill as deletions are forgotten.
Such writers are ordinary, and keep each key in one partition. The bug needs two writers that disagree on a key's partition. And Kafka itself drops the tombstone after `delete.retention.ms`, from when any new load of the topic has the older value.

No bounded memory can do it. A task that has fewer bits than there were deletions is in one state after two different sets of them. For a key that is in only one set, the same older value must then be dropped after that set and applied after the other.
So it must grow, refuse sound values, or err.

**Cost.** Up to 100,000 small rows and timers for each task, with the deleted keys in them. The memo counts them, behind a mark that old memos do not have.
More are kept while any source that leads to the table is behind. Those sources now ask where their partitions end twice a second, and each move of the mark is a step for the later tasks. That was not measured.

**Tests.** `crates/tarn/tests/jobs/tables.rs`, with one that is expected to fail, and `python/tests/test_punctuality.py`.
