# Where a payment's microseconds go

The aim is 4 µs of CPU for each Kestrel payment, standby included. On an EPYC VM it takes 7.2. It took 6.1 at `fb65b34`, and the
baseline 8.0. This page has the bottlenecks in the order in which they were found. [against-flink.md](against-flink.md) has the
comparison.

Profiles are from `perf` on a 32-core Xeon VM whose other cores were busy with builds, through Kafka. It has no hardware
counters, and single runs on it differ by up to half. So the evidence for each change is its share of the profile, and
only their sum was timed.

## What was found

| | share of CPU | what was done |
| --- | --- | --- |
| Page faults under `Links::send` | 6% | A link's buffer was shrunk whenever it emptied, so each cut grew it again through fresh pages. Buffers now shrink every 20 s |
| Growing the buffer that a cut is encoded into | 2% | It is measured first |
| CRC-32C | 2.3% | A folding implementation: 1.4% afterwards, on another processor |
| `memcmp` on keys and small values | 3% | The first word is compared inline, and nearly always settles it. With the same for copies, one pair of runs went from 90,800 to 97,600 payments per core-second |
| Steps of 512 KB in a backlog | not separated | 192 KB, so that a step's rows are still in the cache when its stages reach them |
| `reorder` wrote a key's waiting records in every step | about 12% in a backlog | A hot key's line was decoded, encoded and moved each time, and the holes that it left kept the cache compacting. Lines now stay decoded until they empty or a cut comes. Moving rows fell from 5.5% to 1% |
| A cut's tails were copied into one buffer, sliced, joined and copied out | about 6% | They travel as the frames that they are |
| Rows had left the processor's cache by the time that their stage came | 3% | A step's first pass loads only their keys, and each stage prefetches eight rows ahead |
| Frames were unpacked one cache miss at a time | 2% | Each is first touched from end to end |
| bincode's errors kept it from being inlined | 5% | A reader and a writer that return none: see [encoding.md](encoding.md) |
| Each frame was copied out of its step's buffer | 1% | A large one takes the buffer along |
| An idle job still ticked every 10 ms | 2.6% of a core for each idle worker | Every 62 ms, until a step is reported: 0.8% |
| The load generator, at 1.3 million a second | | Every writer drew every card, and wrote to every partition. With that mended, sixteen cores did 1.9 million |

The first five gave 1.08 times the baseline. All together give 1.3 times.

Keeping lines decoded brought a bug. With dead letters on, a record whose own decoding panicked took its key's waiting
records with it, since the line had been taken out and was not put back. Two tests in `dead_letters.rs` now cover that.

## What did not pay

- **Fat LTO with one codegen unit.** 92,300 against 90,600 in one pair of runs, which is noise, for a build of over four
  minutes. The stages are generic, so they are already compiled together in the job's own crate.
- **Steps of 96 or 384 KB, a shorter queue of unsent frames, and prefetching only to the second cache.** In three rounds
  of 8 s on the EPYC VM their medians were 129,000 to 144,000 payments per core-second, and the defaults' runs 92,000 to
  127,000. But the defaults always ran first, and one variant's own runs differed by a fifth, so nothing was changed. With
  a much shorter queue, cores stood idle for 7% of the time.
- **Pacing the lookups' thread.** Against a service that answers each call on its own, that saved about 2%. It would also
  hold a job that makes one call at a time to 2,000 a second.
- **A longer flush interval.** At 80,000 a second, 3 ms in place of 2 saved 2 to 11% of the CPU and added 4 to 8 ms to p99.

## What has been lost since

On the Xeon VM we ran two builds at the same time, saturated, on three cores each, and swapped their cores for every other
pair. The side mattered by up to a fifth, so only the means say anything.

| payments per core-second at `92425c1`, over those of | each pair | geometric mean |
| --- | --- | --- |
| the baseline | 1.24, 1.02 | 1.12 |
| `eb14081` | 1.03, 0.86, 1.16, 0.81 | 0.95 |
| itself, with dead letters and lineages edited out | 0.97, 0.94, 0.93, 0.89 | 0.93 |

- **The suspect is `reorder`'s shelves**, which came after `fb65b34` to keep overload from being quadratic. In a backlog they
  make and delete a row for each record that waits. The profile shows their lookups and the closing of holes, but we have
  not run without them.
- **Features that Kestrel does not use cost it something**: 7% by the noisy pairs above, and 2.4% of the instructions. Those were counted by
  `callgrind`, for 200,000 payments in the test harness, standbys included. Lineages are 0.6 points of that. We guessed that the rest was the clone
  that dead letters need, which although it is not made would keep each record out of registers. But cloning the record where it lies, before it is
  taken, changed nothing (+0.1%), and a loop of its own for jobs without dead letters was worse (+2.6%). Neither was kept.
- **No gain was shown for more prefetching.** Moving a row was 4% of the profile, two thirds of it one miss in the index.
  That is now prefetched, lookups overlap in a rolling window and not in groups, and waiting records are boxed. The second
  row above has those changes in it, along with some to the protocol.

## What is left

The profile is flat. In a backlog, about 30% is the stages, 16% finding and copying rows on both copies, 11% the links,
11% the kernel's first touch of new memory, 7% Kafka and 6% lookups.

**At a moderate rate a payment costs five times as much**, 33 µs at 80,000 a second on eight workers, and nothing above
changed that. A worker then makes 480 rounds a second, of about twenty payments each, and its other threads are woken
1,900 times. The cost is in those, and fewer of them would mean longer waits.

We had guessed that the protocol would show. It hardly does: decisions and acknowledgements are about 1% of the bytes. We had
also guessed that larger batches would help, but an engine with a backlog, whose batches are all full, cost no less for each
payment. A row costs about 90 ns to find even with its lookups overlapped, and five are found for each payment.

## Not tried

- **Exact tails.** A cut's tail holds all that is not yet known to be consumed by a *final* step, which is about a fifth of
  the interval's output. If consumers said what they had taken *at the cut*, it would hold only what really crosses it.
- **Cuts by address.** A standby that laid its rows out as its primary does would need no index to apply a change.
