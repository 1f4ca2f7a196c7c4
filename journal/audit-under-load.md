# The campaign under load

**Problem.** The campaign sent at most 400 inputs a second. None of its jobs had a compacted input, a dead letter before a `reorder`, or output that a topic refuses.
No fault made a partition forget a fence, and no round began with an earlier release. So it would have passed without any of the safeguards that came after 72ae7e51.

| option | why, or why not |
| --- | --- |
| Keep the separate rig of the earlier stress trials | It had higher rates, but no power cuts, clocks or PostgreSQL, and two of its checkers had never been fed spoiled records. Two rigs would also drift apart |
| Add the new stages to Loom | Loom must stay as 72ae7e51 built it, or no round could go on from that release. Its four outputs for each input also limit the rate |
| **One more job, and more kinds of round, in the campaign** | Chosen. Sieve has one output for each input. Seeds of the other rounds draw what they drew before |

**Judging a compacted input.** Kafka may remove a message before the job reads it, so not every acknowledged input is due. All that remain at the end are, and any other may have its effect once, in order.
A quarter of the messages have a key of their own, and so always remain. In the longer rounds compaction removed 63,000 to 776,000 of the others.

## Does it notice?

One scratch build had a switch for each safeguard. Each ran once.

| taken out | round | what the campaign said |
| --- | --- | --- |
| The trip of a wire | `--aimed forgotten` | 206 breaches: messages came twice, and clocks went back. 72ae7e51 itself gave 153 |
| The logging of compacted input | Sieve | The job failed in its first storm, since a replay differed |
| Notices of dead letters to `reorder` | Sieve | Stuck: output was missing after 120 s |
| The newest entry of a table wins | Sieve | 1,558 rows had an older value |

## What was learned

- **The one new bug was found at 80 inputs a second:** [kafka-45](bugs/kafka-45-trip-behind-a-lost-controller.md). Storms heal every fault before they demand output, so they hide a stall of 30 s. Only a fault that stays, timed beside the former release, showed it.
- **A wrong guess** about that bug was that a cut-off broker's stale metadata misled the trip. But the client keeps the later leader epoch, and the wait was there with that broker dead.
- **Another** was that a stop of 87 s came from batches that shrink for ever. The smallest that was refused had 55 kB, for a limit of 50. That round had a backlog, a small limit and a load of 240, and was not diagnosed further.
- **A fear that did not show.** `reorder` compares its own clock with its sources', and a leap of the job's time reaches workers at different moments. So it might pass over a record that is still on its way.
  Nine leaps of a minute, five of them with ten workers, misordered nothing. That does not rule it out.
- **The clients are the limit.** They are Python threads, so a round that asks for 10,000 inputs a second gets about half of that on full cores, and judging two million messages takes minutes.
