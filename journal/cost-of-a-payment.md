# Where a payment's ten microseconds go

The aim is 4 µs of CPU for each Kestrel payment, standby included. The baseline took 10.7. This page has the bottlenecks in
the order in which they were found. [against-flink.md](against-flink.md) has the comparison.

Profiles are from `perf` on a 32-core Xeon VM whose other cores were busy with builds, through Kafka. It has no hardware
counters, and single runs on it differ by 5 to 10%.

## What was found

| | share of CPU | what was done |
| --- | --- | --- |
| Page faults under `Links::send` | 6% | A link's buffer was shrunk whenever it emptied, so each cut grew it again through fresh pages. Buffers now shrink every 20 s |
| Growing the buffer that a cut is encoded into | 2% | It is measured first |
| CRC-32C | 2.3% | A folding implementation: 1.4% afterwards, on another processor |
| `memcmp` on keys and small values | 3% | The first word is compared inline, and nearly always settles it. With the same for copies, one pair of runs went from 90,800 to 97,600 payments per core-second |
| Steps of 512 KB in a backlog | not separated | 192 KB, so that a step's rows are still in the cache when its stages reach them |

The first three and the last, against the baseline, in turn on a quiet 32-core EPYC VM. Eight workers on eight cores, at
700,000 payments a second for 30 s:

| | payments per core-second | p99 wait, ms |
| --- | --- | --- |
| baseline, `9bdf551` | 93,500, 97,400, 93,000 | 1,942, 285, 750 |
| `96f1356` | 100,900, 101,500, 97,000 | 442, 322, 614 |

That is 1.08 times the baseline, by the medians.

## What did not pay

- **Fat LTO with one codegen unit.** 92,300 against 90,600 in one pair of runs, which is noise, for a build of over four
  minutes. The stages are generic, so they are already compiled together in the job's own crate.

## What is left

The profile is flat. Two workers at 130,000 payments a second, 10.6 µs each:

| | share |
| --- | --- |
| The stages, with their encoding | 29% |
| Finding their rows | 9% |
| The standby applying cuts | 8% |
| Recording cuts | 5% |
| The kernel's first touch of new state, on both copies | 7% |
| Links, and copying frames | 10% |
| Kafka: fetches, commits and the ledger | 13% |
| Lookups | 6% |
| The rest: the protocol, rounds, heartbeats | 13% |

We had guessed that the protocol would show. It hardly does: decisions and acknowledgements are about 1% of the bytes. We had
also guessed that larger batches would help, but an engine with a backlog, whose batches are all full, cost no less for each
payment. A row costs about 90 ns to find even with its lookups overlapped, and five are found for each payment.

## Not tried

- **Exact tails.** A cut's tail holds all that is not yet known to be consumed by a *final* step, which is about a fifth of
  the interval's output. If consumers said what they had taken *at the cut*, it would hold only what really crosses it.
- **Cuts by address.** A standby that laid its rows out as its primary does would need no index to apply a change.
- **Pacing the lookups' thread** as the rounds are paced. It might save 2%, and would add 2 ms to every lookup.
