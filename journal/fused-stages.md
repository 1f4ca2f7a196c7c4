# Fusing a task's stages

**The problem.** In an earlier profile of 72ae7e51, a saturated Kestrel payment cost 9.6 µs. Stages and the moves between them took 1.4, the coding of frames 0.95
and lookups 0.7, against an estimated budget of 1.2 for all three. Each operator ran [over a whole batch](execution-model.md), so a record moved from vector to vector
at each stage. Dead letters cost 17%, and a `Vec<u8>` was decoded a byte at a time.

**The outcome is a miss.** Kestrel gained about 5%, where that budget would have given about 25%. The other jobs gained more.

## The loop

A model decoded 1,000 records of 208 bytes, passed them through four stages and encoded them, with the cache disturbed between steps.

| ns for each record in the model | three runs |
| --- | --- |
| Whole batches, as before | 88, 102, 108 |
| Slices of 64 records | 63, 63, 66 |
| Slices of 16, with one buffer for each pipe | 57, 58, 60 |
| **Each stage calls the next, through a trait object** | 22, 22, 23 |
| All inlined into one loop, which is the roofline | 18, 17, 18 |

The last would put every closure into the type of `Stream`, and so break today's programs. Slices were not built in the engine.

**The choice** is in `fusion.rs`. The only reader of a pipe is called directly. Forks, unions, windows, `map_batch` and timed `process` stages still take batches. All of
a step's keys are mentioned first, so rows are still found together and prefetched. Four things had relied on batches.

- **Blame and checksums.** Each operator has a *station*, which the step enters as a record is handed over. A fault leaves the step where it happened.
- **Dead letters.** What has been emitted cannot be taken back. So a stage runs its iterator to the end, and stores its state, before it emits.
- **Timers and answers** come before a step's records, so operators begin in reverse order.
- **Random words** came from one generator, and would now depend on what is fused. Fixed code that adds a branch could then not replay. So each stage has a generator that is seeded by its name.
  The price is that fixed code may not rename a stage that draws.

**The first fused build was slower than the batches,** by 6 to 28% in the four vertices that could be compared (two pairs, in one process). The model had flattered it: its records kept one type, so the compiler
changed them in place. Real stages wrapped and unwrapped each record, with two to four calls of `memcpy` for each hop. A record now stays in its sender's `Held`
until the job's code takes it, and most hops have no such call. Even then the hop itself took 1.7% of the CPU, and a steady run cost 3 to 7% more than 72ae7e51. So a hop became one call, which does not
return to its sender's station.

## What each change gained

Kestrel before and after everything on this page, in turn, on a 32-core EPYC VM, with six workers on six cores through Kafka. Every verdict was checked.
In the runs with a star, the host kept the VM waiting for over 100 processor seconds.

| thousands of payments for each core-second | before (33ee38fb) | after (928875a3) |
| --- | --- | --- |
| saturated | 89\*, 127, 118\*, 130 | 130, 139, 125, 118\* |
| steady, at 50,000 a second for each worker | 67\*, 70, 78\*, 71 | 75, 75, 73, 76\* |
| p99 wait at that rate, in ms | 206\*, 84, 668\*, 83 | 74, 99, 87, 330\* |

Without the starred runs, that is 1.05 times at the steady rate, and 1.02 times saturated, which is within the noise. Kestrel's crate compiled in 79 s before and 48 s after, but the whole first build
was twice as slow, so that shows only that nothing blew up.

The rest are from builds that ran side by side on the same crowded cores. Shares of a profile are from one pair each.

| change | measure | before | after |
| --- | --- | --- | --- |
| A decoder for each record type, inlined whole | decoding and unpacking frames, share of a steady run | 1.6% | 1.2%, and unpacking moved elsewhere |
| Lanes in a slab, and a waiting record's fingerprint from its bytes | the lookup stage, the same | 2.7% | 2.3% |
| Calls in seats, with one timer | the lookups' thread, the same | 8.4% | 7.7% |
| Lists of numbers decoded whole | 1 KB as `Vec<u8>` across a `key_by`, thousands for each core-second | 136, 130, 118 | 200, 206, 220 |
| No copy of a record that is lent or can be decoded again, together with the cache's cheaper undoing | cost of dead letters in Nexmark's q5 | 13% | 12%, 3% |
| | in q12 | 12% | 4%, 9% |
| | in four stages over records with three strings | 7% | 4%, 8% |

The last two figures for `Vec<u8>`, and those for dead letters, include other work on rows and rounds. Not measured alone: caching a task's next timer, keeping a frame's buffer, and copying no empty key.

## How far each layer is from its roofline

- **Stages, with `reorder` and the encoding of frames,** are 16% of a saturated profile, and flat: no instruction has over 0.2%. The hottest are cache misses, in frames that have just
  arrived and in `reorder`'s lines. The model's 20 ns a vertex has neither. A union still costs two moves, or 0.8%.
- **Lookups** are 7 to 8%, three times their budget. About a third of their thread's time is sleeping and waking, since answers come every millisecond, and more is the service's own code.
- **Dead letters** still clone a record that one stage makes and the next consumes. Avoiding that would mean running the earlier stage again, and one that is not repeatable would then put the wrong record in the letter.

## Wrong guesses, and what was not tried

- That moving records was most of the stages' cost. `memmove` under the stages was 1.2% on this machine, and 4.5% on the Xeon of the earlier profile.
- That clones were most of the cost of dead letters. The job with strings paid less than those whose records are four words.
- A method of `Service` that takes a batch was not built. A step's calls already cross to the thread together, and Kestrel's service answers each at its own time.
- `tarn` has a decoder of its own, since bincode has no hook for lists. A fuzzer holds the two to the same answers.
