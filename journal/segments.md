# A store of Tarn's own

## The problem

A payment changes eight bytes of a 2 KB card. With whole rows in RocksDB, an earlier trial at a tenth of the target found that it cost the store 142 µs,
wrote 10.7 KB and uploaded 5.4 KB, and that the disk held 3.2 times the primaries. The floor is far lower: about 40 bytes of change, and one read of the disk
for every other payment. In the same trial a read cost 5 to 12 µs through io_uring with direct I/O, and 27 to 46 µs through threads and the page cache.

## The options

These figures are from that trial, for one payment, with primary and standby together. Its segments had rows of one size, and no deletions.

| store | µs, saturated | µs at 4,200/s | bytes uploaded | disk over primaries |
| --- | --- | --- | --- | --- |
| Whole rows in RocksDB | 99, 107 | 142 | 5,400 | 3.2 |
| RocksDB with blob files | 66 | | 3,000 | 4.2 |
| fjall, with values apart | 83 | | 4,700 | 3.4 |
| A log of whole rows with a hash index | 9, 8 | 12 | 5,800 | 2.4 |
| RocksDB with patches as merge operands | 28, 23 | 44 | 690 | 2.1 |
| Segments with patches | 6, 5 | 10 | 480 | 2.2 |

A store of our own is 3,500 lines that can lose people's state, so it had to beat RocksDB on other loads too. We built it in full, as `tarn-segments`, and
put it behind the same operations as the release's store and as RocksDB with patches.

## The comparison

Commit `84c22a9f` has the benchmark and the losing contender, in `bench/stores`. Each store is filled and aged before it is measured, and every row that is read is checked.
These runs are `stores ENGINE LOAD --scale 0.15`, which is 50 to 200 MB of rows, on four cores of a crowded EPYC VM. The three stores ran side by side, with their pages
dropped from the page cache throughout. Trust the bytes, and read times as ratios. A range is two runs, and a single figure is one. They cover one copy, with no standby and no upload.

Each cell is **segments** / RocksDB with patches / the release's store, for one operation.

| load | CPU, µs | bytes read | bytes written | bytes uploaded | most disk, over the rows | CPU to scan a row, ns |
| --- | --- | --- | --- | --- | --- | --- |
| Patches at 4,200/s | **12** / 54 / 82–87 | | | | | |
| Patches | **5.0–5.6** / 40 / 71–75 | **1,620** / 2,100 / 13,400 | **290** / 520 / 6,010 | **290** / 460 / 6,000 | **1.11** / 1.06 / 1.33 | **650–740** / 3,360 / 3,200–3,650 |
| Rewrites of 2 KB | **12–13** / 50–53 / 66–78 | **7,130–7,460** / 11,400 / 13,400 | **5,730–5,930** / 10,000 / 6,010 | **5,730–5,930** / 7,800 / 6,000 | **1.45–1.48** / 1.41–1.43 / 1.33 | **560–860** / 2,640–3,110 / 2,720–3,940 |
| Rows of 24 bytes | **3.9–4.4** / 22–26 / 25–30 | **1,470** / 1,240 / 3,080 | **106** / 231 / 131 | **106** / 178 / 130 | **1.62–1.66** / 1.81–1.85 / 1.87 | **63–70** / 230–270 / 260–270 |
| Deletions | **10** / 48 / 58 | **3,190** / 3,760 / 8,300 | **670** / 1,610 / 1,130 | **670** / 1,140 / 1,120 | **1.59** / 1.56 / 1.53 | **135** / 570 / 620 |
| Collections | **38** / 72 / 95 | **5,930** / 3,130 / 7,550 | **640** / 1,070 / 1,150 | **640** / 930 / 1,110 | **1.03** / 1.16 / 1.13 | **140** / 280 / 270 |
| Runs of timers | **126** / 277 / 253 | **120,000** / 87,000 / 101,000 | **82,000** / 82,000 / 44,000 | **82,000** / 81,000 / 44,000 | **1.65** / 1.42 / 2.94 | **7,100** / 12,000 / 72,000 |

Each store could use 24 MiB of memory. RocksDB filled that, which was 13 to 56% of the rows. Segments took 7.9% for patches, 7.0% for small rows, and under 3% otherwise.
With everything in the page cache, segments took 3.9, 7.6, 1.8, 5.4, 8.6 and 69 µs on the six loads, and the better RocksDB took 21, 36, 7.7, 19, 31 and 199 (one run each).

**We chose segments.** They took the least CPU on every load, and half of the 25 µs that a paced payment was allowed. But they do not win every column:

- **Rewrites, deletions and patches peak at 4 to 12% more disk** than the better RocksDB. The likely cause is that a run's file stays until all of it has been folded.
- **Timers write 1.9 times what the release's store did,** and read more than either RocksDB. The release's store paid with nearly three times the rows on disk.
- **Small rows and collections read more bytes than RocksDB with patches.** At this size its block cache held a third to a half of the rows.
- **Without io_uring, a paced payment takes 49 to 54 µs,** which is no better than RocksDB with patches. Saturated, it takes 15 to 32. This was not profiled.
- **The 290 bytes need memory of about 8% of the rows.** Each time that patches fill their budget, folds rewrite all the images. With 3%, the whole engine uploaded
  1.9 KB a payment, in one run. Freeing the folded part of each file's patches would gain a factor of two at most (computed), and is not built.
- **A file costs more than a dump did,** since it is sorted. On a quiet machine, in six runs, writing a small row took 70 to 88 ns against 10 or 11, and reading it back
  64 to 77 against 9 to 11. For a 2 KB row, writing took 1,150 to 1,360 ns against 570 to 690. With the whole of `tarn-state` around it, background work for each
  update of a small row was 42 to 55 ns against 10 to 54, and for a 2 KB row 111 to 134 against 182 to 543 (three runs each).

We also tried `--scale 0.4` on the quiet machine, with all cases at once. That saturated its disk, and most cases ran out of time, so it gave no comparison.
Segments finished three loads in all three runs without the page cache: rewrites at 10 to 11 µs, collections at 37 to 39 and timers at 128 to 137.

## The design, and what each part gains

Figures in this section are from single runs of the same benchmark at `--scale 0.15` on a crowded machine, so only bytes are quoted.

| part | why, and its gain by itself |
| --- | --- |
| A patch is exact byte ranges | The earlier mask had 64 blocks, so a 2 KB row changed in units of 64 bytes, and a payment's patch would take about 150 bytes (computed). Folding costs about twelve times a patch's size |
| Patches stay in memory as their files' bytes | A row costs one read however often it was patched. Opening a run builds nothing, whereas the trial's hash map took 1.1 to 2.7 s |
| Folds go round the hashes in order | Taking the fullest range frees as much, but leaves a little of every run alive, and so frees no file |
| A new file samples the filters below it, to estimate what it hides | New keys cause no folds. A deletion weighs as much as its row. Rows that replace each other in runs are merged, and the images are left alone |
| Runs are merged by their depth, and not by their number | Once folds go round, the average run covers half of the hashes. A queue of 32 KB rows wrote 120 KB for each, and then 98 |
| Runs of timers keep their order | 98 KB became 75 |
| A collection's entries lie together, and are read through the page cache | Otherwise a cold walk is one wait for the disk for each entry. This was built before the first run, so its gain was not measured |
| Keys in a block share their prefixes | Collections took 1.37 times their size on disk, and then 1.03. Smaller files for runs came with it, and by themselves took deletions from 1.61 to 1.59 |
| A share is a marker in the list of runs | Doubling adopts files and writes nothing. The marker applies to older runs only, since the heir's own timers belong to no key's share |
| Only `Segment::sync` syncs, and it then makes the file read-only | Neither a checkpoint of a small state nor a new standby waits for the disk. After a loss of power, a file that is still writable is read in full before it is trusted |

The hash has no secret seed, so that any process can write files for any store. Someone who chooses keys can therefore make many collide. Those keys share a
block, and reading them is slow but right.

## Wrong guesses

- **That hash order costs nothing, since no scan needs an order.** Collections and timers need no order either, but they had been getting locality from it.
  Giving it back meant that rows are no longer spread evenly. So the index keeps whole hashes (12 bytes a block, and not 8), filters cannot be in order of hash,
  and sizes come from the index and not from the width of a range.
- **That timers are a queue with rising keys.** The first benchmark had that. Their numbers are used again, so they are a ring of overwrites.
- **That sizes to the nearest block would do.** One block holds a hundred deletions, which may hide megabytes. A test that deletes every row found some left for ever.
- **That live patches measure their memory.** A file's patches stay until all of the file is folded, so a budget was overrun by 12%.
- **That a file could stay open for as long as it lives.** 256 small replicas may have 16,000 files. Now only files that serve reads of rows stay open, within a
  quarter of the process's limit.
- **That nineteen stores could share one disk in a benchmark.** See above.

## How it is tested

Random histories of appends, merges, switches, shares and restarts are checked against a map. Patches, batches, lists and segments are fuzzed. A bit is flipped in
every byte of a small store. Loss of power is imitated, by tearing the files that were not synced. No test in the crate cuts the power of a real disk.
