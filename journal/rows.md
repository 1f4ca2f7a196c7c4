# Rows, cuts and fingerprints

**Problem.** In an earlier profile, a saturated Kestrel payment cost 9.6 µs. Rows took 2.3 of those, cuts 1.3 and fingerprints 0.45, against a budget of 1.45 for all three.
The new store then [seemed to have made a payment dearer](against-72ae7e51.md).

**Outcome.** These layers cost about a third less than they did, which is about a tenth of a payment. **They miss their budget**, which asked for two thirds less. Most of what is left is waiting for memory.

All figures here are from two cores of a very crowded 32-core EPYC VM, with no hardware counters. Jobs were built incrementally, which inlines less than a release does. Builds ran side by side on the same cores.
Even so, one build's cost for a payment varied by more than any of these gains, so Kestrel's figures are shares of profiles. Every Kestrel run was checked and right. The other jobs' output was not checked. Nothing was timed on a quiet machine.

## Checkpoints may explain the regression

`72ae7e51` and `bd17b06e` ran at once, at 30,000 payments a second, which was all that they could do there, with a checkpoint due every 10 s. These are samples from one profile of 20 s, without the clearing of fresh pages.

| | `72ae7e51` | `bd17b06e` |
| --- | --- | --- |
| checkpoints completed | 1 | 3 |
| threads that write, upload and copy files | 230 to 300 | 1,145 |
| the event loop | 11,097 | 11,656 |
| all samples, and the share of `tarn-state` and `tarn-segments` | 17,309, 19.5% | 18,548, 17.9% |

So most of the 7% is work that the old release put off while it was busy. Its checkpoints starved, and [the scheduler](slack.md) now gives them a share. That was kept. With no checkpoint, one pair of saturated runs favoured the newer commit by 5%, and two favoured the older by 7% and 19%.

The spread between equal runs comes largely from the first touch of memory. That took 0.06 ns a byte in some runs of a small test, and 0.7 to 0.8 in others, probably as the host had those pages or not.
Clearing pages was 3% to 31% of Kestrel's profiles, and 0.3% and 20% in two runs of one build of the fraud example.

## The roofline

A small C program read random places in 0.5 or 2 GB of huge pages.

| | ns for each place |
| --- | --- |
| one at a time | 220 to 320 |
| prefetched 16 places ahead, with 60 ns of other work between them | 8 in 0.5 GB, 95 in 2 GB |
| in batches of 96: one cache line, two, and six | 11 to 15, 14 to 15, and 28 to 32 |

So prefetches must be dense, probably because a walk of the page tables holds up the instructions behind it. After that, cost follows the number of lines. A payment finds 4.7 rows, and about 4 are cut and applied.
That is about 45 lines (computed), or **0.3 µs**. In the last profile, which had the fused loop, a payment cost 7.0 µs:

| | µs | of which the roofline |
| --- | --- | --- |
| finding and making rows | 0.6 | 0.13 |
| comparing, writing and hashing values, without serde | 0.2 | |
| encoding cuts | 0.12 | 0.06 |
| applying them | 0.33 | 0.11 |
| clearing fresh pages, mostly for new rows | 1.3 | 0.03 at the best rate seen |

Three quarters of the samples in the function that finds rows are on its prefetch instructions. There a line costs about twice what it did in the C program, and we did not find out why.

## What each change gained

The example `measure` gives ns for an update, with 3 million keys. Each cell has two runs.

| | 256-byte profile | 8-byte profile | 2 KB profile, 300,000 keys (one run) |
| --- | --- | --- | --- |
| `bd17b06e` | 1,216; 826 | 313; 305 | 657 |
| batches, buckets, and new rows straight into the log | 642; 414 | 262; 254 | 670 |
| **and a second bucket only when the first is full** | 648; 390 | 234; 242 | 653 |
| the same with batches of 224, not 96 | 781; 397 | 196; 251 | 768 |

| change | gain by itself |
| --- | --- |
| Batches; buckets of one line; handles that belong to a step; only written rows join the changes | 843 to 520 ns, 308 to 263 and 775 to 686 in those three cases (one earlier run) |
| New rows go straight into the log while their size is steady | `end_step` fell from 14 to 57 ns to under 1. A part of that moved into `resolve` |
| Those batches, with hashes of changes and no hash table for repeated keys | Kestrel's state and values fell from 0.66 to 0.45 of the profile's other functions when saturated, and from 0.38 to 0.25 at a fixed rate. They were not separated |
| Exact tails | Bytes to standbys for each payment: 571 to 461 and 548 to 467 at 20,000 a second; 1,046 to 848 and 1,086 to 642 in a backlog. No change in CPU could be seen |
| Sorting and rolling aggregates in batches, with the first row above | The fraud example did 1.22 times as much, in each of two pairs |
| All of these, with the fused loop | The fraud example did 1.40 and 1.34 times as much as at `bd17b06e` |
| Undoing without allocation; repeated keys stay decoded under dead letters | Dead letters cost running totals 17%, and 27% before (one pair each, without the fused loop) |

## Only changes are hashed

A replay starts from the same bytes, so a hash of the 32-byte strides that changed checks it as well as a hash of the value. One pass compares, copies, hashes, and marks the words for [cuts and the store](patches.md).
That needs the *old* bytes to be the same too. So a type that may hold a hash table or a heap, a type with a reader of its own, a Python value and a stage that is being migrated are still hashed whole.

Serde still reads and writes the whole value. A stage gets `&mut S`, and nothing but serde can say what it changed.

## Exact tails

| option | outcome |
| --- | --- |
| Send no tails | An earlier trial. It breaks rule 5 |
| Wait for acknowledgements, and then shorten the tail | Wrong. They soon include frames that were consumed after the cut, which a takeover needs |
| Put the count at the cut in every acknowledgement | Every channel of a wide job would pay |
| **Ask the consumer of each long tail** | Two messages for a tail of 16 KiB or more. The cut waits for them only until the frontier has passed it |

In a backlog, most of what is left is queued frames that really do cross the cut. Checkpoints and sinks keep their whole tails.

The simulator passed 20,000 seeds, in which 184,000 tails were shortened. Of 1,500 seeds, 36 failed when a consumer claimed one frame too many, and 161 when the next cut did not send the left-out frames again.
None failed when a shortened channel was not marked for the next cut, since abandoning a cut marks it too.

## Values that stay decoded from step to step lost

Building a map is nearly half the cost of a job whose state is a map of 20 strings. In a bare loop, keeping it decoded looked good until the maps outgrew the processor's cache:

| keys | `HashMap`, decoded each time and kept, ns | `BTreeMap` |
| --- | --- | --- |
| 500 | 1,156 and 169 | 1,486 and 271 |
| 5,000 | 1,190 and 365 | 1,544 and 449 |
| 50,000 | 1,530 and 1,088 | 1,152 and 1,251 |

Commit `03225e2f` kept up to 3 MB of encodings decoded for each worker. It took only maps of standard types, since a job's own type may skip fields or write only a part of itself, and a replay would then differ.

| against `bd17b06e`, 100,000 keys, one pair each | `HashMap` | `BTreeMap` |
| --- | --- | --- |
| **nothing kept**, even keys | 1.12 | 1.05 |
| kept, even keys | 1.03 | 0.92 |
| kept, Zipf's exponent 1 | 0.81 | 0.80 |

A step already decodes a repeated key only once, so the hottest keys had little to gain. The others had probably left the cache by their next step: the stage's own code and the allocator both grew in the profile.
Commit `7eb4080f` made it rest while it found few values, and was not timed. Both were removed. A few hundred keys in small steps, or a machine with a cache to itself, might gain; neither was tried.
A map that is large or busy belongs in a collection, whose entries have rows of their own.

## Wrong guesses

- We expected the old prefetching, twelve keys ahead between other work, to hide the waits already.
- We expected the regression to be in the cache's new bitmaps.
- Comparing two *empty* slices was 3% of the fraud example. `memcmp` made a masked load from their unmapped address, which this processor seems to take hundreds of cycles over. A stage whose state is `()` did that for each record.
