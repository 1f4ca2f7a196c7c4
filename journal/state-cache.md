# The state cache, and when it needs RocksDB

RocksDB and the dumps below the cache have since given way to [segments](segments.md) and [patches](patches.md).

**Problem.** A Kestrel payment touches four or five rows among millions, a standby repeats every change, and the whole
payment may cost 4 µs of CPU. Our survey of RocksDB had measured about 4 µs for one write and 10 µs for one read. And
all of it runs on the event loop, where a snapshot or a growing table must not stall the other tasks.

## What we built

- Rows lie in a log of segments and change in place, behind a sharded index that can prefetch. One hand takes the
  oldest segment apart, which both evicts and closes holes.
- `set` marks the blocks that differ in a 64-bit mask, and a cut sends only those.
- A snapshot is a copy-on-write sweep, in slices.
- **A state that fits in memory never opens RocksDB.** Its sweeps write unsorted dumps, which are rewritten once they
  are twice the size of the rows. The first eviction moves it to RocksDB for good, as ingested tables.

## Measured

`cargo run --release -p tarn-state --example measure -- --keys 3000000 --updates 15000000 --cuts-in-snapshot 60`:
Zipf 0.8, a 256-byte profile and two counters in a row, 500 updates in a step, 50,000 in a cut, five snapshots. One
update in six creates a row. Five cores of a shared 32-core Xeon VM, with a load average of up to 31, so differences
of a third mean little. The two variants were temporary edits, run once each; the first column was run twice.

| ns for an update | as built | without prefetching | RocksDB from the first snapshot |
| --- | --- | --- | --- |
| `resolve` | 106, 110 | 132 | 93 |
| three `get`s, three `set`s | 168, 174 | 276 | 154 |
| `end_step` | 20, 22 | 19 | 19 |
| `cut` | 64, 64 | 112 | 57 |
| `apply`, on the standby | 156, 158 | 254 | 144 |
| `maintain` (sweeps) | 105, 104 | 115 | 65 |
| background threads | 243, 308 | 147 | 800 |
| **`open`, 2.5 million rows** | 1.3 s, 1.2 s | 2.5 s | 5.6 s |

So dumps save about half a microsecond an update, and open four times as fast, which a rollback waits for. The price is
a second kind of file, and a snapshot of up to two or three times the rows' size. Cuts came to 84 bytes an update, new
rows included. The longest single call was 14 to 18 ms as built, and under 5 ms in the quietest run; we did not
separate the scheduler's share of that from the page faults'.

With ten times more state than memory (a million keys, 2 KB profiles, 200 MiB, 10 updates in a step, files in the page
cache), half of the updates read the store. An update then cost 17 µs on the loop, primary and standby together, and
28 µs in the background, most of it compaction. The longest `resolve` took 68 ms. The primary read 1,043,536 rows and
the standby 577, because a row that was cold on the primary is sent whole. A cold page cache has not been measured.

## Wrong guesses

- We expected cache misses to lead the profile. It was the kernel clearing fresh huge pages, 28% of all samples, with
  `end_step` taking up to 7.7 ms. Another thread now touches a few spare segments first. In the next run `end_step` fell
  from 90 to 18 ns an update and its longest call to 0.35 ms. The CPU is still spent, in the background.
- We expected to need `madvise`. Under mimalloc, 97% of the process's memory was already in huge pages.
- We first bounded the list of changes by count, and cuts full of new rows took over 30 ms. Bounding it by the rows'
  size brought the longest to 5 to 11 ms, for 1% more bytes.
