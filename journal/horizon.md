# Sources read up to one horizon

**The problem.** A stop during [a merge](backlogs.md#a-stop-during-a-merge) let the held records go, so their features lacked what was still unread. Each partition led by a count of records, so a quiet one was days ahead, and what had been read was no prefix in time.
A live stop had a small form of it, since records that a sort had released went on without waiting for the other tasks' share.

## The options

| option | outcome |
| --- | --- |
| Carry the held records through the stop | Built earlier. It lost payments, since an edge has no heir |
| Read on to the latest record that has been read | Measured earlier. That is 96 to 100% of the backlog |
| Pause a partition once it has passed a time | On paper. A quiet partition's one record too many may be the backlog's last |
| A lead in time, which follows the merge's speed | On paper. One gap in the backlog makes it as long as the rest |
| **Look at the fetched messages, and read none beyond the lowest offer** | Chosen |

## The choice

- **Each partition that is behind offers a time.** It is that of the message which it would reach in about a second, or of the last that has been fetched. The lowest offer is the horizon. A search finds it in each partition, and decodes only the messages that it comes to.
- **A partition that is cut moves its watermark to the horizon less its lag,** as its next message would. A sort would otherwise wait for a quiet partition that the horizon holds back.
- **A source stores how far it has read.** Offers may then fall at a takeover, and nothing else need be kept.
- **A stop makes no offer.** All read as far as any has, and then count as read to their ends. So the merge ends as every merge does, and the way that a stop had of its own is gone.
- **A task that holds records in a stop asks for a merge,** since only that moves a watermark then. One that was at rest at the last cut joins after the next, since that cut may be the last.
- **Sources leave only once the last task has come as far as they have read.** The news of their leaving took a short branch sooner than the last records took a long one.

## Figures

A Python job counted 20 days of payments in eight skewed partitions, by card and then by shop, on three workers. All ran on four cores of a very busy machine. Only the earlier build was optimised, so no times are compared.

| case | wrong before | wrong now |
| --- | --- | --- |
| Two savepoints in a catch-up of 200,000 | 11,334 | 0 |
| A rescale in a catch-up of 100,000 | | 0 |
| Nine kinds of wait, live, with three or four savepoints | 8 of 3,689, in an earlier run | 0 of 11,963, in two runs |

The first savepoint took 20 s, in which the job gave 128,000 answers. The earlier build gave all 200,000 before its first had ended. Those include [what was queued](bugs/limits-514-minutes-of-queued-work.md), whose share was not measured.
The oracle's 120 seeds pass with a stop, which was excluded before.

## Wrong guesses

- **That a cut may be wherever most of the next 15 messages are later.** One that was dated ahead then cut off six sound ones, which were late. Now most must be later however few are counted.
- **That a cut stands until the horizon reaches its own message's time.** That may be the wrong one: 15 of 1,500 counts were wrong.
- **That an offer should be twice what was read in the last second,** so that reading never waits for a round trip. It doubled without end while the next stage's queue took it all, and a savepoint then waited for the whole backlog.
- **That in a merge a released record needs no mark,** since its sender counts what it has yet to release. A task's last report may be from when all was read, as after each short pause of a savepoint: 51 of 6,905 counts were wrong on real processes, where the oracle had none.
  Such a record now waits for its mark too, and is never taken for late. That also mended the oracle's seeds 239 and 401. The first version let later records pass it meanwhile, which four other seeds showed.

## What it costs

- A merge begins one or two trips of a watermark later, since nothing is read until all have offered.
- A partition that is not behind waits at once, where it went on for 1,024 records. So do the other branches of its source.
- A stop in a merge takes some seconds' more work, and several trips of a watermark. So does one that finds released records in a lane.
- Some messages are decoded twice. What that costs an optimised catch-up has not been timed.
- Each vertex's watermark has up to 31 more bytes.

## What is left

- **A source whose times only a later stage finds** cannot look ahead, since that stage may have effects or need its step. All the sources of such a merge keep the leads by count, and their stop is as inexact as before.
- **History that was sent to a running job** has no horizon while it comes, since a pause would make live records wait. Quiet partitions are read to their ends then, so any stop in that catch-up is inexact: 929 of 60,000 counts were wrong in one run (horizon-802).
- **Times that are far out of order** have no prefix, and three wrong dates among 15 raise an offer. A stop then read the whole backlog, and a savepoint failed (horizon-801). Giving up a partition once a stop had read twice its offer was tried, and taken back: with 60,000 shuffled records a stop still gave them all, in 6.3 s.
- **A partition that cannot be read** is given up by a stop after five seconds, with a warning in the log.
- If a sender's watermark goes back during a merge, as when an idle partition wakes, all records behind one that it has released wait until it has come as far again.
- A record that is read beyond the horizon, because those after it are earlier, may go on too soon at a stop.

**Tests.** `in_a_catch_up_that_is_stopped` and `live_with_stops` of [the oracle](one-answer.md#the-oracle), `a_backlog_is_merged_through_a_stop` in `crates/tarn/tests/jobs/backlogs.rs`, and `python/tests/test_backlogs.py`.
