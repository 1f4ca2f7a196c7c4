# One loop for each vertex

**The problem.** Saturated, Kestrel did 1.5 to 1.8 times the work of Flink on the heap for each core-second, and [two](fused-stages.md) [rounds](second-look-at-speed.md) of tuning
had gained little. A study of 519d9e4a then took the layers out one at a time. With no standby at all, Tarn was only 1.3 times as fast. With Kestrel's stages and lookups written
by hand on the same runtime it was 1.85 times, and a model that was written by hand throughout was five times. So the aim was to redesign what each record passes, and to reach 1.6 times.

**The outcome is a miss.** Saturated, Kestrel does 1.18 to 1.28 times as much as 519d9e4a did, and most of that came from larger steps. Those were [later taken back](#small-steps-again).

## What was built

The bytes of frames, rows and cuts are as they were, so a saved job replays its logged steps as before. Only the checksums of state have changed, and only the same binary compares those.

- **A hop is decided once a round.** A receiver's code is compiled once, and knows nothing of dead letters, witnesses or the finding of rows. A `Hop` does those around it.
  After a round's first record it mostly has nothing to do, and one comparison says so. A job with dead letters stays on that outer way, which calls the same code. So there are no two paths to keep alike.
- **A record that keeps its type is changed where it lies,** and its tag is passed by reference.
- **Like records have a stride.** A frame's records that are laid out alike become one *run*, which needs no entry for each record. The layout is checked for each, and not assumed.
- **A merge needs no batch** if all of a task's input leads straight into it. The entry then emits in the order of arrival, which is all that the merge would restore.
- **A small value** of up to 64 bytes is encoded on the stack, and written back at the `Spot` where it was read. Whether that works depends on sweeps, which a replay does not repeat. So the general write gives the same hash, and a test holds the two together.
- **`reorder`** passes a record whose turn it is without decoding its line, and uses the memory of waiting records again.
- **Steps take up to 512 KiB,** and 240 KiB at a source, in place of 192 and 80. They are still sized to last 4 ms, so this matters only to quick stages in a backlog.
- **A link writes large payloads from where they lie,** as *attachments*, and the reader copies each once.
- A standby looks at a row once to apply a change, and reads a patch's stretches once if the row keeps its length. Frames and chunks are prefetched a kilobyte ahead.

## Each change by itself

Equal runs differ by up to a fifth. So a trial build of 156a5cfb had ten switches, and set them at random every 0.8 s **within** four saturated runs of 45 s. Each run had six workers on six cores of an EPYC VM,
through Kafka, with memory touched beforehand, and every verdict was right. The first 0.15 s of each period were left out. A regression over 217 periods gave the factor by which each switch changed the
cost of a record. **One standard error is 0.013,** so only the first two rows are beyond doubt.

| change | gain | in the study | kept |
| --- | --- | --- | --- |
| Steps three times as large | **1.19** | 1.12 | yes |
| Attachments | **1.035** | 1.01 | yes |
| A hop that is decided once, against the outer way for every record | 1.023 | 1.07 for these two and small values together | yes |
| Runs of like records | 1.023 | | yes |
| `reorder`'s short way and spare memory | 1.018 | 1.00 | yes |
| Prefetching frames and chunks | 1.013 | | yes |
| Small values written back at their spot | 1.007 | 1.00 | yes. Their functions fell from about 460 ns to 340 in the profiles, but some of that moved into the stages |
| A frame keeps a buffer of up to twice its size | 1.005 | 1.01 | no |
| Rows found 96 keys at a time, as records come to them (21aed5c2) | 1.001 | 0.97 for slices of a step | no |
| The threads of stores, ledger and lookups nap for 3 ms once a backlog has lasted half a second (411c8a2e) | 0.994 | 1.04 | no |

The merge, records changed in place, the cheaper hashes and the standby's change had no switch, and were not timed alone. A short period may flatter large steps, since queues fill and drain as the size changes.
One pair of whole runs side by side also gave 1.19 for them.

**Naps** were on for three quarters of the time that their switch allowed. They needed three guards: a backlog that has lasted, no calls that wait for their turn, and no lookup with a short timeout.
With no gain to show, that was not worth keeping. An earlier form, which napped after three busy rounds, halved the kernel's time on the lookups' thread in two profiles. That is 1% of a payment.

These were tried in single runs, whose noise is about a tenth, and none looked better: steps twice as large again, 512 KiB of credit and of unsent frames, and a frame that is always copied out of its buffer.
With the largest steps, the sent logs outgrew their 32 MiB and went to disk, which cost 7%. That also happened in some runs at the chosen size, for up to 3%.

The study's other trials gained nothing either: a core for each worker (0.99), `vmsplice` (0.97), encoding cold rows as their step ends (0.96), no second prefetch of rows (0.98), cuts every 50 ms or every second (0.93 and 0.88),
no checksums (1.00), and rows inside the index. A sink's tail that waits for its commit gave 1.02, but it changes rule 5 and delays cuts, so it was not built.

## Against 519d9e4a

Release builds of 519d9e4a and a191cfe9 took turns three times on a VM of 32 EPYC cores, with memory touched beforehand. In each turn a saturated Kestrel, one with kills, and two other jobs ran side by side, on cores of their own.
Each Kestrel had six workers on six cores, through Kafka, and every verdict was right. The saturated one was measured for 27 s, around the time of its first checkpoint. In the first turn of each, the VM waited for its host. The new commit has other work in it too.

| | 519d9e4a | a191cfe9 |
| --- | --- | --- |
| Saturated, thousands for each core-second | 119, 126, 134 | **140, 161, 162** |
| Its longest gap in a partition's output, ms | 71, 62, 103 | 153, 194, 193 |
| Its largest worker, GB | 1.95, 1.95, 1.99 | 2.11, 2.19, 2.22, with a fifth more payments |
| Four kills at 300,000 a second: worst wait, ms | 1,358, 430, 360 | 1,248, 386, 350 |
| The same: p99 wait, ms | 1,155, 188, 193 | 909, 188, 178 |
| The same: thousands for each core-second | 66, 62, 62 | 64, 63, 62 |
| `totals`, large, thousands for each core-second | 703, 922, 800 | 956, 1,115, 766 |
| `hash-map`, large | 221, 224, 239 | 260, 214, 271 |
| Compiling Kestrel, s, once and beside other crates | 55 | 54 |

**At a steady rate nothing was gained,** since steps are small there. Saturated, output comes in larger bursts, and its gaps have doubled.

**Not measured:** kills near the peak rate, a light load, jobs in Python, `tarn optimize`, Flink and the first version. Nor are there figures for the other cases of `bench/jobs`. In the run of the small ones,
the check of the stream `out` failed for both commits, with `--seed 7`. That was the case `opaque`, and the check was wrong: it spread one key's messages over partitions, and still expected them in one order.

## Small steps again

Large steps made the longest gap in a saturated job's output two or three times as long, and a wait comes before the cost of a record. Each row is three saturated runs of 12 s, with four workers on four cores of a quiet EPYC VM, through Kafka.
Three such jobs ran side by side, memory was touched beforehand, and every verdict was right. There were checkpoints in the measured time unless a row says otherwise.

| KiB in a step, and at a source | thousands for each core-second | longest gap, ms |
| --- | --- | --- |
| **192, 80** | 103, 123, 123 | **59, 63, 62** |
| 320, 128 | 125, 136, 134 | 113, 126, 120 |
| 256, 240 | 112, 139, 133 | 115, 92, 117 |
| 512, 240 | 123, 137, 144 | 181, 185, 157 |
| 768, 160 | 126, 137, 141 | 185, 142, 185 |
| 512, 240, with 512 KiB of unsent frames in place of 4 MiB | 136, 150, 140 | 143, 122, 178 |
| 1,024, 240, with 1 MiB of those | 151, 146, 147 | 166, 143, 165 |
| 192, 80, with no checkpoint | 154, 147, 130 | 65, 46, 54 |
| 512, 240, with no checkpoint | 153, 154, 148 | 167, 155, 163 |

The gap grows with the step, whatever the checkpoints and the queues do. The guess was that it is about ten rounds of the event loop, since acknowledgements and cuts move only between rounds. So 0daec091 also ended a round after so many bytes. **That guess was wrong,** or is not all:

| on another such VM | thousands for each core-second | longest gap, ms |
| --- | --- | --- |
| 519d9e4a | 116, 110, 116 | 67, 67, 65 |
| 0daec091, with steps of 512 and 240 KiB and no bound on a round | 136, 139, 134 | 185, 154, 154 |
| The same, with rounds of 512 KiB | 140, 130, 133 | 197, 130, 131 |
| The same, with rounds of 256 KiB | 132, 145, 131 | 168, 131, 114 |

So steps take 192 and 80 KiB again. That gives up about 1.15, and leaves about 1.05 times 519d9e4a, computed from the two tables. [What output waited for](short-queues.md) was found later, and the larger steps came back.
At a steady 50,000 a second for each worker, 0daec091 did 75, 75 and 74 thousand for each core-second, against 71, 72 and 71. Its p99 waits were 88, 75 and 76 ms, against 87, 87 and 81.

In a profile at that rate, all the stages with their hops were 8% of the time, finding rows 7%, the lookups' thread 8%, Kafka's client 17% and the kernel, in all threads, 18%. So passing whole runs between stages could gain a few hundredths at most, and was not built.
Nor were lookups in batches. A third of their thread's time is in the kernel, which a batch would not spare, since each answer comes by itself.

## How far each layer is from its roofline

These are ns for each payment, from profiles of saturated runs on six cores. The old column is the mean of two profiles and the new of two others, on two VMs of one kind, so a tenth is noise.
The new ones are of 156a5cfb. The roofline is the study's model, which has no lookups, waiting, tails or protocol, and ran on another machine.

| layer | 519d9e4a | new | roofline |
| --- | --- | --- | --- |
| Stages, hops, frames and values, with the job's own code | 2,790 | 2,150 | 270 |
| Finding rows | 650 | 630 | 200 |
| Encoding and applying cuts | 800 | 720 | 390 |
| The event loop's time in the kernel, and copying | 1,570 | 1,190 | 330 |
| Checksums | 280 | 300 | 90 |
| The stores' thread, which is Kafka's client | 760 | 550 | 70 |
| Lookups, stage and thread | 630 | 540 | under 100, by a guess |
| The protocol and the loop | 350 | 170 | |
| `reorder`'s waiting records, the allocator, and other threads | 660 | 530 | |
| **All** | **8,490** | **6,780** | **1,400** |

## What stands in the way

- **A stage is still a call through a trait object,** since `Stream<T>` cannot name its closures without breaking programs. A hop is about 50 instructions, and a payment takes 17. The compiler can keep nothing in registers across one,
  and each stage with state finds its slot afresh: from the key's mention to its handle, segment, header and slot is about a hundred instructions, all checked. Stages that are written by hand pay for none of that.
- **The profile is flat.** Only finding rows, copying and applying cuts have over 3% each. Those wait for memory, and [prefetching them between other work lost](rows.md#the-roofline).
- **Cuts by address** were not built. A standby's rows lie elsewhere than its primary's, since it evicts, closes holes and restores by itself. It would need a table from one address to the other, which is again a scattered read for each row.
  The study computed 1.04 for a model in which both have the same layout.
- **A tenth of the payments make a lookup,** and that costs over 5 µs each, mostly in cache misses on a call's seat, future and lane 10 ms after they were made. Calls in batches are the next step, with a guessed gain of 1.07.
- **A step has a large fixed cost.** If a third of the size costs 1.19 times as much, about a tenth of a payment is still fixed cost. That is far more at a steady rate, where steps are small. It proved to be [the cost of a round](short-queues.md#a-steps-fixed-cost-is-a-rounds), and not of a step.
- The sink still copies each message into a frame, from there into a batch, and from there into a request.

## Wrong guesses

- That the checks which each record passed were most of a hop's cost. Taking them out gained 2%.
- That large steps lose what they gain, because their rows no longer fit in the processor's cache. Finding rows in slices changed nothing.
- That the links' copies were too small to matter, as the study had found. With six workers and larger frames they were the second gain.
- That a profile on a crowded machine could judge these changes. Its shares moved by more than any of them did. Only switching within a run could tell.
