# Reusing what is on a worker's disk

**This has been replaced by [one way to copy state](one-way-to-copy.md).**

**Problem.** A worker that was paused for a second lost all its roles, and each was then copied again whole. At Kestrel's
13 GB a worker and the default rebuild rate that is minutes without protection, although nearly every row is still on
its disk.

A worker that has not restarted now [returns by what has changed](returning-copies.md), which is a form of the first option
below. So does one that has, from [its local copies](bugs/audit-53-restarted-worker-copied-whole.md). This page describes what is done when that fails, as for one that was away for too long.

## Options

Only the third was built. The other two were turned down on paper.

1. **Park the state at its cut, and replay the cuts since.** It is the quickest. But every primary must keep recent cuts
   in case, a former primary must also undo what it did alone, and a right answer then rests on knowing exactly which
   history a copy belongs to, across takeovers and rollbacks. It does nothing for a restarted process.
2. **Skip files that the receiver has.** A primary and its standby each compact for themselves, so they soon share none.
3. **Compare the rows.** Both sides scan RocksDB in order of key. The receiver sends a 128-bit digest for each kilobyte
   of rows, and the primary sends its own rows where they differ.

The third assumes nothing about the old copy, so there is no history to get wrong, and a former primary, a former
standby and a killed process are one case. It costs nothing until it is needed. The protocol gains only a hint: a worker
reports its *leftovers*, and is seated in place of any standby that is still copying.

## Measured

`large-state --pause --unconfined --embedded --state-mb 300 --rate 3000 --faults 4 --checkpoint-interval 10s -- --memory
200MiB`, once, on five cores of a shared 32-core Xeon VM with a load average of about 120. Each victim held about 600 MB
of profiles, in primaries and standbys, all of which used to be copied.

| pause | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| MB sent until protected again, digests included | 30 | 45 | 43 | 66 |
| protected again after, s | 2.3 | 3.4 | 4.0 | 2.5 |
| worst wait, ms (500 of it is the silence) | 607 | 612 | 626 | 630 |

**The whole run copied 1,275 MB, though.** The other 1,091 MB went on giving the victims their primaries back. A
handover needs a standby to spare, and that one is a whole copy. Letting the old primary step down and mend itself would
avoid it, but would leave the task without a standby meanwhile.

## What it does not do

- Both disks still read the whole state, at twice the rebuild rate at most. The receiver reads it twice, since it also
  checks each file's checksum: damage that no scan meets would otherwise end one process after another.
- A state that fits in memory leaves nothing, and is copied whole.
- One changed row costs its whole kilobyte, so small rows that change often save little.

`crates/tarn-state/tests/state/leftovers.rs` mends a deposed primary, a stranger's state, and a copy with each of its
files damaged in turn. The model test mends after a promotion whenever both states have spilled.
