# Short queues, and large steps again

**The problem.** Steps three times as large made a saturated Kestrel about 15% cheaper, but its longest gap in output grew from 60 ms to 190, so they [were taken back](one-loop.md#small-steps-again). Nobody knew what the output waited for.

**The outcome is a miss.** The cause was found, and the large steps are back. They now gain about 1.07 when saturated and nothing at a steady rate, where the aims were 1.6 and 1.4 times 519d9e4a. Gaps in a saturated job's output may still be somewhat longer than with small steps.

## What it waited for

A trial build wrote every tick, step, cut, commit and round to a shared page. Four workers ran on four cores of a crowded EPYC VM, through Kafka. The trace showed a chain.

1. A saturated job always has a slowest worker, and every queue towards that worker fills: 4 MiB of unsent frames for each producer, beside the credit.
2. Queued frames cross each cut, so they go to the standbys as its tails. A standby is sent 1 MiB in a round trip, and a round trip takes two or three rounds.
3. So with longer rounds, a cut took 240 to 380 ms to complete, where cuts are due every 200. The next one opened in the very round in which standbys began to apply the last.
4. Background work may take 1.5 times as long as the round before it. So a round of 25 to 30 ms, which had encoded one cut, went on to apply all of another, and lasted up to 100 ms.
5. Long rounds also made ticks slow to become final. The leader blamed the ledger, and [stretched the interval](pace.md) to as much as 55 ms.

| mean of the round that has a cut | ms between cuts | steps | the rest | background work |
| --- | --- | --- | --- | --- |
| Small steps | 207 | 2.3 | 15.6 | 0.8 |
| Large steps | 286 | 5.5 | 19.8 | 15.5 |
| Large steps, with 512 KiB of unsent frames (another run) | 205 | 3.5 | 11.7 | 1.0 |

## What was built

- **A task queues only 512 KiB for consumers that are at work.** Those are frames which wait for credit, on a channel whose consumer has taken one within two sweeps. The old 4 MiB hold for a consumer that has stalled, and for frames that wait for a standby or the ledger. A lower limit on those would have bounded a job whose stores are far away.
- **A round ends after 1 MiB of input,** unless the worker has a period or the job is recovering. Slow stages never take that much, and keep their rounds.
- **Background work matches a long round over several.** It gets the same time in all.
- **While input queues, the leader leaves 30 ms of the time to finality out of the tick interval.**
- Steps take up to 512 KiB again, and 240 KiB at a source.
- **A lookup starts loading the calls and the records of a batch of answers together.** Steps have pushed them out of the processor's cache since they were made.

**The price** is that a stage which turns slow suddenly, in a backlog, holds output up for a batch of 512 KiB, where it was 192.

## Each change by itself

Switches were set in shuffled turns of 0.5 to 1.6 s **within** saturated runs, with no checkpoint, and every verdict was right. The threads that only touch fresh memory were left out of the cost.
The VM's other cores had a load of 70 to 180, so an error of one standard deviation is large, and **only the sum is beyond much doubt.** Each row is against small steps in its own run.

| steps of 512 and 240 KiB, and | gain | p99 of the time between a sink's commits, ms | the same with small steps |
| --- | --- | --- | --- |
| Nothing else | 1.08 ± 0.03 | 88 | 49 |
| A tick held at 10 ms | 1.06 ± 0.06 | 66 | 49 |
| 512 KiB of unsent frames | 1.02 ± 0.05 | 51 | 35 |
| That, half the credit, and background work spread | 1.05 ± 0.04 | 42 | 35 |
| Those, and changes encoded early from 3 MiB on, in place of 12 | 1.04 ± 0.04 | 39 | 35 |
| The same from 768 KiB on | 0.97 ± 0.04 | 43 | 35 |
| All that was built, but rounds with no bound | 1.10 ± 0.03 | 67 | 43 |
| **All that was built** | **1.07 ± 0.04** | **55** | 43 |
| The same with rounds of 512 KiB, on two workers | 1.01 ± 0.03 | | |

In the run of the bold row, the longest time between commits was 112 ms, against 63. On so crowded a machine, that figure moved by more between equal runs.

| other figures | |
| --- | --- |
| Loading a lookup's calls together | Its thread takes 1.08 ± 0.04 times less when saturated, and 1.05 ± 0.02 at a steady rate. That is about half a percent of a payment |
| All changes, steady at 50,000 a second for each worker | 1.03 ± 0.03 |
| All changes, `totals` in a backlog, with rounds of 512 KiB | 1.03 ± 0.02. Its output was not checked |
| Worst wait of three kills, at 150,000 a second on the embedded log, in three runs by turns | 570, 297 and 295 ms, against 666, 322 and 260 with small steps |

## A step's fixed cost is a round's

Large steps in rounds of the old size gained nothing. So what they had saved was rounds: writes to links, reads, reports and wake-ups. They had also saved ticks, by the very stretching that lengthened the gaps.
At a steady 50,000 a second, a profile showed no large part in that cost. Fetches were 6% of the time, commits 5%, the ledger 4%, links 6%, and ticks and reports 8% with the coordinators. Each falls only if it is done less often, [which costs waiting](light-workers.md#each-layer-by-itself).

## Trials that were not kept

| trial | outcome |
| --- | --- |
| Rounds that end after 2.5 ms of a backlog | 1.08 ± 0.05 for Kestrel, with gaps no longer than small steps had, though changes were also encoded early in that run. But `totals` did 0.97 ± 0.02, and every job with slow stages would have had a round for each step |
| Changes encoded early from 3 MiB on | It shortens the round of a cut by a quarter. But a task with 20,000 to 60,000 busy keys would send each several times in a cut (computed) |
| Half the credit | Its tails are shorter still, but it bounds what a distant link carries |
| Four times as many pieces in flight to a standby | Nothing, once queues were short. The round of a cut grew by 3 ms |
| No task waits for one with older input | 0.97 ± 0.09, and cuts took 380 ms |
| Steps of 1 MiB and 400 KiB | No gain could be seen, and rounds lasted up to 90 ms |
| The sink reserves each batch's memory at once | No gain could be seen. Its copies are about 0.5% of a profile in all, so writing from the frame was not built |
| A rolling aggregate finds the rows of 32 keys together as it purges them | Finding rows fell from 8.9 and 9.4% of the fraud example's event loop to 7.3 and 7.6%. Its output was not checked, and it was not finished |

**Lookups in batches were not built.** Their thread is 5 to 8% of a payment, and about two fifths of that is in the kernel. A second form of `Service` could save about 3% (computed), but only for a client that is written anew, and it needs its own timeouts and retries.
A cut that carries only the changes of waiting lookups would save under 0.3%, which is what encoding them all took.

## How far each layer is from its roofline

These are ns for each payment, from one profile of f3504233, before these changes. Three saturated workers shared four crowded cores with the broker, and memory was not touched beforehand. Functions were sorted into layers by name. The roofline is [the same model](one-loop.md#how-far-each-layer-is-from-its-roofline).

| layer | f3504233 | roofline |
| --- | --- | --- |
| Stages, hops, frames and values, with the job's own code | 1,800 | 270 |
| Fresh pages | 1,450 | 30 |
| The event loop's time in the kernel, and copying | 1,140 | 330 |
| Finding rows | 800 | 200 |
| Encoding and applying cuts | 720 | 390 |
| Kafka's client, with the ledger | 720 | 70 |
| `reorder`'s waiting records, the allocator, and other threads | 680 | |
| The protocol, the loop and the coordinators | 640 | |
| Lookups, stage and thread | 600 | under 100, by a guess |
| Checksums | 170 | 90 |
| **All** | **8,740** | **1,400** |

**What stands in the way** is as before. Apart from fresh pages no function has 5%, and the largest wait for memory. Even with Kafka's client and lookups free, a payment would be only 1.2 times cheaper. The aim needs stages that cost what those written by hand do.

## Wrong guesses

- That the gap came from tasks that wait for one with older input. Without that rule it was longer.
- That the stretched tick was the whole cause. It was the last link.
- That a step has a large fixed cost.
