# A second look at speed

**Problem.** Saturated, Kestrel [seemed to do 0.86 times](against-72ae7e51.md#saturated) as much for each core-second as `72ae7e51`, where the goal was 1.7. Checkpoints were blamed.

**Outcome.** Checkpoints were not the cause, and the loss did not repeat. **The saturated rate is level with `72ae7e51`, so the goal is still missed.** Steady and light loads gain 1.2 to 1.3 times, and most jobs in Python about 1.6.

## Checkpoints were outside the measured time

Those runs measured seconds 5 to 17 of a job, whose first checkpoint is due at 30 s. The report counts checkpoints until the run ends. A profile of a run that counted one showed no thread that writes or copies files.

The likelier cause is the first touch of memory. In a VM, a fresh huge page may have to come from the host. Clearing such pages took 0.6%, 16% and 24% of three profiles of one build, one after another.
Those runs began on a fresh VM, so the runs below first touched 64 GB. We did not run both ways on one VM, so this cause is not proved.

When checkpoints do fall in the measured time, this release is no slower. With one due every 15 s over 30 s, two pairs side by side on two crowded cores gave 103,576 against 88,344, and 151,541 against 116,883.
With one due every 8 s, sweeping, writing and copying files took about 14% of a profile, without the prefaulting thread's fresh pages. Sorting and writing small rows was 1.1% of it. So the store was left alone.

## On a quiet machine

`72ae7e51` and `762c6d36` took turns three times, on a 32-core EPYC VM with under 1% stolen and files in memory. Cases ran side by side on cores of their own, up to four of Kestrel or eight of the others. The new commit had twice as many of the others.
Saturated and steady runs had four workers on four cores, and light ones eight on six. The other jobs are [those of `bench/jobs`](../bench/README.md#other-jobs), with 400,000 records over 100,000 keys. Every answer was right.

`762c6d36` has switches for two trials that were not kept. The bold column has both off, as the release does.

| thousands for each core-second | `72ae7e51` | **new** | ratio of medians | goal | with stacks of freed blocks |
| --- | --- | --- | --- | --- | --- |
| saturated | 101, 107, 109; on other cores 113, 118, 122 | 113, 123, 115 | 1.04; on the same cores 0.98 | 1.7 | 114, 113, 112 |
| steady, 50,000 a second for each worker | 67.5, 73.2, 68.8 | 85.0, 84.7, 93.5 | 1.24 | 1.7 | 89.0, 86.6, 88.6 |
| light, 4,200 | 17.2, 14.4, 15.2 | 18.7, 18.0, 18.0 | 1.19 | 1.8 | 18.6, 17.9, 18.5 |
| the fraud example | 63.0, 63.6, 65.6 | 75.0, 82.6, 80.2 | 1.26 | 1.5 | 88.8, 85.0, 82.1 |
| a `HashMap` in state | 223, 206, 240 | 326, 295, 246 | 1.33 | 1.5 | 296, 275, 379 |
| a `BTreeMap` | 263, 228, 274 | 304, 309, 277 | 1.15 | 1.5 | 274, 335, 316 |
| `POST /state` | 1.42, 1.47, 1.59 | 1.63, 1.97, 1.78 | 1.21 | | 1.68, 1.87, 1.73 |

The steady p99 was 62 to 64 ms, against 81, 94 and 950. The light runs' broker and clients had only two cores, so their waits say nothing.

## What each change gained

| change | gain by itself | kept |
| --- | --- | --- |
| An encoder that is inlined, in place of bincode's | Encoding functions fell from about 3.0% to 1.5% of a saturated profile, but the stages that call them rose from 7.0 to 8.3%. No gain in the rate was shown | yes |
| Queries keep their connections to workers, and share readings of the control store | The 1.21 times above, not separated from the release's other changes. A query still costs 0.5 ms | yes |
| Each thread reuses its last freed blocks first (`3e3eb656`) | 6% for the fraud example. The rest is within the noise | no |
| 1 MiB of unsent frames and of credit, in place of 4 and 2 | Saturated: 118, 126 and 120, against 114, 113 and 112 on other cores. A fifth fewer bytes to standbys | no |
| The same with 256 KiB unsent, and half as large steps at sources | 117, 124, 117 | no |
| `tarn optimize` | 0.92, 0.97, 1.04, 1.15, 1.23 and 1.25 times in six saturated pairs on crowded cores, so 1.09 by their geometric mean | yes |

**The allocator.** One load in mimalloc took 10% of the fraud example's profile, and 2% of Kestrel's. mimalloc uses a freed block again only after the rest of its page, so short-lived strings come from cold memory.
We guessed that stacks in front of it would win all of that back. They won about half at best, which does not pay for unsafe code under every allocation.

**Shorter queues** gained less than two sets of cores differ by. They would also lower what a distant link can carry, and how long a job goes on around a stalled worker. Neither was measured.

**Profile-guided builds** needed three things. Workers run no exit handlers, so the counters live in a mapped file. LLVM then refuses the profile as truncated, unless the profiling of values is off.
And counters keep dead functions alive, which name parts of RocksDB that are not compiled, so the recording build binds lazily. No headline figure uses such a build.

## Python

Each stage decoded its record and encoded its result, and each key function decoded it again. Fields were read by name, and dataclasses went through Python code.

| option | outcome |
| --- | --- |
| Pass on the object itself if nothing else refers to it | Not built. It must reason about every part's count of references, and about weak ones |
| **Keep a private copy, which shares only what cannot change** | Chosen. It takes only values whose encoding cannot fail, so errors stay with the stage that made the record. Any other value is encoded at once |

Plain structs and dataclasses are now also read and made from Rust, and integers take a quicker call. These were not timed apart. The figures are against `72ae7e51`, side by side on crowded cores.

| for each core-second | `72ae7e51` | new | ratio |
| --- | --- | --- | --- |
| Kestrel, saturated, one pair | 6,283 | 10,210 | 1.63 |
| `python-rides`, one pair | 31,874 | 50,094 | 1.57 |
| `python-map`, one pair | 63,763 | 100,880 | 1.58 |
| `python-cards`, four pairs, in thousands | 208, 128, 87, 188 | 194, 137, 98, 173 | 1.0 |

The card job has one stage, so it had few encodings to save. In Kestrel the interpreter now takes 60% and the extension 28%.

## How far each layer is from its roofline

These are from one saturated profile before the new encoder, at 6.8 µs a payment. The VM has no hardware counters, so instructions were not counted. A hand-written model does a whole payment in 1.2 µs.

| layer | µs, about | an earlier estimate of what is reachable |
| --- | --- | --- |
| Finding, making and writing rows | 0.8 | 0.8; the [roofline](rows.md#the-roofline) of finding them is 0.13 |
| Encoding and applying cuts | 0.45 | 0.5; the roofline is 0.17 |
| Stages | 0.65 | 0.6; the [roofline](fused-stages.md#the-loop) of their loops is 0.1 |
| Encoding and decoding records | 0.5 | 0.35 |
| Fresh pages | 0.7 | 0.25 |
| Lookups' thread | 0.45 | 0.25 |
| Kafka's client | 0.45 | 0.45 |
| Copies, checksums, the allocator, sockets and a long tail | 2.8 | 1.25 |

No function has over 7%. A worker's memory was about 300 MB and 1.5 times its rows, so smaller buffers would save few fresh pages once it is warm.
