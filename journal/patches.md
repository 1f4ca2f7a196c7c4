# Patches, and standbys that neither read nor merge

**Problem.** A payment changes a few words of a card's 2 KB row. With more state than memory it cost 245 µs, wrote 15 KB and uploaded 8.6 KB
(an earlier trial, at a tenth of the target's density). Sweeps wrote whole rows. A cut sent whole any row that had been read from disk. Each
standby ran a RocksDB of its own, and so repeated its primary's sweeps and merges.

This page is about the cache and the standby. [The store](segments.md) and [the copying of files](one-way-to-copy.md) have their own pages.

## How a sweep knows what changed

Only the last option was built. The figures of the others are computed.

| option | for | against |
| --- | --- | --- |
| Write each cut to the store, and have no sweeps | The least code | A hot row is written 150 times in a checkpoint interval, and not once |
| A second mask of 64 bits for each row | 8 bytes a row | A block of a 2 KB row is 64 bytes, and of a 1 MB row 16 KB. A store folds in proportion to its patches |
| A few byte ranges for each row | Exact for one counter | Scattered changes merge into the whole row |
| **Two bitmaps, with a bit for every 8 bytes** | One mechanism for cuts and sweeps, at any size | 3% of the cache |

A patch of the marked words is right on top of any version of the row since its bitmap was cleared. That lets a standby change its files
under dirty rows, and clean those rows later.

## What a standby does with a change

| option | outcome |
| --- | --- |
| Read the row and patch it | In an earlier trial it saved no CPU (236 µs), and waits reached 46 s after a kill |
| Keep every change in a log | A standby that fits in memory would keep hundreds of megabytes between checkpoints at full speed (computed) |
| Keep a log, and write it as a run on promotion | A write to disk would be part of every takeover |
| **Apply it in the cache if that needs no read, and otherwise keep it in an indexed backlog** | A small state stays hot, and promotion does no I/O |

At each checkpoint the standby switches to its primary's files, and drops the backlog up to that cut. If no files come, the backlog is written as runs of the
standby's own. Only when those runs would outgrow the memory or the disk does the standby merge them, and it must then wait for a later checkpoint to follow.

A standby still walks its dirty rows once for each checkpoint, without copying them. Deleted rows must leave the cache some time, and the walk was there already.
A standby that lacks rows gets a sixteenth of a primary's share of a full cache.

## Measured

Two workers, each with 1.3 GB of primaries and as much of standbys, `--memory 420MB`, 4,200 payments a second, and a checkpoint every 3 s: `tarn-bench large-state --embedded
--unconfined --workers 2 --state-mb 1300 --wide`. Each column is one run, and every verdict was right. The new runs shared four cores of a crowded machine with their load, and
kept checkpoints in a folder, whose writes count as the workers'. The earlier trial used MinIO and a memory limit. So trust the bytes more than the times.

| for each payment | earlier trial | first two minutes, direct I/O | once folding has begun, page cache |
| --- | --- | --- | --- |
| CPU | 245 µs | 111 µs | 110 µs |
| of which reading rows | 78 µs | 27 µs | 20 µs |
| read from disk | 24.5 KB | 3.7 KB | none |
| written | 15 KB | 0.9 KB | 7.2 KB |
| uploaded | 8.6 KB | 0.3 KB | **1.9 KB** |
| disk, over 1.3 GB | 3.2 | 2.3 | 2.2 |
| worst wait at a kill that kept its disk | | 0.15 s | 0.20 s |
| protected again | 24 s | 0.9 s | 1.1 s |

**Uploads miss their bar of 1 KB, and a short run hides that.** Folding began after 46 checkpoints, and the figure is the mean of the next 128. A store rewrites all its rows each time that
patches fill its memory, so a payment uploads about its patch times the state over that memory. Here the memory was 3% of the state. The remedies are more memory for patches
(`INDEX_PERCENT_MAX`), patches that stay on disk, and runs that free their memory as they are folded. None was tried.

Rows that are overwritten whole (the example `footprint`, 400 MB in files in memory, one run each) took 1.48 times their size on disk and at most 1.69, against 1.65 and 2.14 for 72ae7e51.
They uploaded about as much as before.

## Placing by disk

One factor of 1.75 refused 13 GB of primaries on a disk of 32 GiB. A factor of 1.15 would overfill the disks of jobs that overwrite their rows. So each primary reports a *footprint*, which
grows with its share of stale bytes, and the leader adds a tenth. The formula is fitted to the runs above, and has not been tried on a disk that full.

## Wrong guesses

- Bitmaps were expected to cost small rows nothing. With 3 million rows of 30 bytes, the example `measure` first ran about a quarter slower than 72ae7e51. Two changes together mended that: a bitmap of
  one or two bytes is cleared without `memset`, and a body of up to 32 bytes goes whole. The event loop's calls then took 319 and 301 ns an update, against 378 and 299 (a crowded machine).
  Background threads took 46 and 38 ns, against 9 and 28.
- The model test seemed to cover a standby that had merged before its primary's files came. Removing that guard failed no test, so `files_that_come_late_...` now makes the case on purpose.
