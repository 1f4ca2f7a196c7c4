# Sliding windows and interval joins

**The problem.** In an earlier trial, a window of 60 s that slides by 1 s did 47,000 records for each core-second, the worst of any Rust job. A record found, changed and replicated a row in each
of its 60 windows. The interval join did 111,000, since it found about seven rows one at a time.

## Windows

| option | outcome |
| --- | --- |
| Panes alone | They need a merge function, so today's programs would gain nothing |
| Keep the records, and fold as a window closes | Not built. State would grow with the traffic, and records would have to be storable |
| One row for each key | Not built. In a backlog a key has thousands of open windows, and each record would rewrite them all |
| A typed list of values in a row | Not built. Closing one window would decode 60, and the `tarn` command could not export it |
| **A row for each block of up to 64 windows, with values that are decoded singly** | Chosen |

Windows that have had the same records share one value, and that needs no merge function. A key with records in p seconds has fewer than 2p values in a block. A step takes a key's records together,
so each row is read and written once. Only if the fold fails are they taken again singly. A block has one timer, which sets the next.

With a merge function the same row holds overlapping panes. When a window closes its panes are complete, so they are merged for good, and a window takes about three merges.

These are thousands of records for each core-second, on three workers with standbys, reading a backlog of Nexmark's bids from Kafka. Builds ran side by side on crowded cores. The second and third
runs also have other work on rows and rounds, and the old build did not always reach the end. Without a merge function, a run in one process gave the same output in both builds.

| | before | blocks | with a merge function | tumbling |
| --- | --- | --- | --- | --- |
| by auction: short-lived keys | 68, 68, 75 | 488, 510, 443 | 439, 450 | 658, 668, 745 |
| 1,009 keys that have records every second | 119, 88, 109 | 460, 415, 472 | 401, 518 | 607, 805 |
| Python, 50 such keys, against 72ae7e51 (one run, from the local log) | 6.8 | 8.3 | 56 | 88 |

In one process, the windows' task fell from 5.8 µs a record to 0.49 by auction, and from 6.3 to 0.73 with steady keys. A tumbling window takes 0.17. The rest of the gap is mostly that sliding windows
give many more results. **A Python job with steady keys gains little until it gives `merge`,** since it still makes 60 calls for each record.

**Wrong guess:** that panes would be the large gain in Rust. Sixty folds of a count in one decoded row cost next to nothing. The rows and timers were the cost.

Closing a window writes its row. Leaving the row alone until its last window would save that, but then only the timers would know what has closed, and a savepoint could repeat a window.

## The join

A bucket's newest records, of both sides, now share one row of up to 1 KB, and a full page moves to the bucket's chain as one entry. A step finds all its pages together. Nexmark's q7 rose
from 134 to 268 (one pair), and its join's task fell from 2.8 µs a record to 0.63.

## Saved state

Rewriting every row at an upgrade would take time in proportion to the state. Instead the stage's memo says until when older rows may exist, and a block takes in its single rows when it is first
used. Savepoints still have a row for each window, and come back the same way. A Python job that 72ae7e51 had stopped went on, once unchanged and once rescaled with a new merge function, each through
a killed worker. All 76,881 windows and pairs matched a batch computation.
