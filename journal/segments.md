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

RESULTS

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

## How it is tested

Random histories of appends, merges, switches, shares and restarts are checked against a map. Patches, batches, lists and segments are fuzzed. A bit is flipped in
every byte of a small store. Loss of power is imitated, by tearing the files that were not synced. No test in the crate cuts the power of a real disk.
