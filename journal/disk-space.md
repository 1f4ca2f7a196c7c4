# Bounding a worker's disk

The figures here are RocksDB's. Copies are now [placed by their footprints](patches.md#placing-by-disk).

**Problem.** A worker needed six times its primaries' size on disk, and nine under saturation. The goal is four, standbys
included, and the aim three. Every copy now also keeps the last checkpoint's files, and whatever compaction rewrites must be uploaded.

**Where it went.** The example `footprint` runs one state alone, with two checkpoints pinned, and that took up to 3.9 times
its rows. So spools, archives and leftovers are not needed to explain it. Universal compaction lets stale rows reach half of
the state, and then rewrites all of it at once. The old files stay until the merge ends, and then until the next checkpoint
does, which has the whole state to upload. All tasks age alike, so a worker's primary and standby do this together.

## Options

1 GB of 2 KB rows, ten times its memory, with 5% overwritten between checkpoints. Figures are shares of the state, each from
one run on two cores with files in memory. `bench/results/disk-space.txt` has the rest.

| | disk: mean, most | new in a checkpoint: mean, most | saturated: most disk | saturated: updates a second |
| --- | --- | --- | --- | --- |
| Universal, as before | 1.65, 2.78 | 0.16, 1.13 | 3.66 | 63,000 |
| Levelled | 1.69, 2.09 | 0.24, 0.77 | 3.67 | 74,000 |
| **Tiered, in eight ranges of keys** | **1.43, 1.65** | **0.15, 0.32** | **1.72** | 86,000 |

Turned down on paper: RocksDB's incremental universal compaction falls back to a full merge, so it bounds nothing. A column
family for each share of the keys would lose the order that scans and mending need. One full merge at a time on each worker
would bound the disk at about 3.5 times, but not the uploads.

**Chosen: ranges** (`store/ranges.rs`). The first batch is cut into eight, and every later batch where those end. Each range
is a tiered stack in RocksDB's levels, and Tarn picks the merges. The stalest range is rewritten whenever newer runs reach a
quarter of the oldest over the whole state, so the ranges soon take turns. Batches wait at a half, which is the bound.

## With real processes

Two workers on two cores each, Kafka and MinIO, all with files in memory. Each had 1 GB of primaries and 4,200 payments a second,
and checkpoints were 6 s apart, so that as much changed in each as with 5 GB and 30 s. Every verdict was right, and no worker was
evicted unless killed. The reports are in `bench/results/disk-space.jsonl`.

| `--memory` | most disk over primaries | p99 wait | cores a worker | preload, saturated, a second for each worker |
| --- | --- | --- | --- | --- |
| 340 MB, before standbys kept checkpoints | 2.75 | 70 ms | 0.73 | 23,000 |
| 340 MB | **3.1**, and 4.6 just after the preload | 71 ms | 0.68 | |
| 34 MB | 4.2 just after the preload | 84 ms | 1.35 | 11,000 |

A worker uploaded 26 MB a second. A preload is the worst case, since ranges are rewritten while nothing is stale and checkpoints
are slow: it peaked at 3.8 times the final size.

**More state than memory.** On a real disk, with page cache included, one state alone made 31,000 updates a second at three times
its memory and 15,000 at ten times. At thirty times that was 48 MB, and the process was killed for it. The worker with a budget of
34 MB had 205 MB resident. So thirty times is shown for the cache, but not for a whole process on a disk.

## When it runs out

[operations.md](../docs/operations.md#disks) has the rules. A worker that only pushed back would stall the job for one bad disk,
and one that only left would hand its state to disks that are as full. So it does the first, and the leader evicts it only if
the rest have room for the whole job.

## Wrong guesses, and what is left

- At first a standby with a full disk confirmed nothing. Then no cut completed, and so no checkpoint, which is what frees files.
- An evicted worker got its standbys straight back, through its leftovers. That path now asks for room too.
- MinIO seemed never to be pruned. It keeps deleted objects for five minutes, which was four times the state.
- Ranges are never split. Keys that keep rising begin new ones, but if one range in the middle takes all the growth, its rewrite
  is as large as before. A state from before this change is one range.
- With very little memory, eight tables for each batch cost speed: 41,000 updates a second against 47,000 at thirty times, and
  20,000 against 32,000 at a hundred.
- A task's size is that of its oldest runs, so while it grows that is up to a quarter too low.
