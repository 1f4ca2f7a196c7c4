# Slow stages

A stage that took 10 ms a record, with 20,000 waiting, was evicted and gave no output for 80 s. At 50 ms the job rolled back twice.
A step began at 16 KiB, shrank by halves, and took at least one whole frame, which a fast producer had made large. Timers fired 16,384 at a time.
Meanwhile the worker answered no ping, and the time that its stage slept counted as lost.

| option | outcome |
| --- | --- |
| Suspend a step, on a stack of its own | Not built. The event loop would run, but a task can record no cut in the middle of a step, so all output would still wait for the whole frame |
| End a step when its time is up, and log where | Not built. Each stage runs over the whole batch, so records would be left between stages, to be put in cuts and merged in order |
| Run each step in fixed slices | Not built. Every job would pay for the smaller batches |
| Move the rest of a frame into the memo | Not built. Each cut would send it again, and watermarks and stopping would need rules for it |
| **Log how much of a frame, and how many timers, a step takes** | Chosen. The frame stays unconsumed, so credit, tails and watermarks need no new rule. Only rule 8 must count it |

A budget now falls at once to what fits in 4 ms, down to one record or timer. It also lapses when it is not used, so a backlog after a lull starts
with 256 bytes. A round starts no more steps after 32 ms. A replay takes the logged steps, which are as short.

That leaves the step in which a stage turns slow at full speed. **That step is not bounded in time**, only by its 192 KiB, and nor is one in which a
record gives rise to many slow ones. A watchdog flags such a round, and the step then answers pings between records, so that it is no failure.

## Figures

Three workers, 20,000 records waiting, the first 20 s of output, on a busy shared machine (`bench/results/slow-stages.txt`). Output was right in each
run, with no rollback and no takeover but the kill's. A source's records were in one partition, so one worker did them all.

| the stage sleeps | ms a record | records a second | longest gap, s | with a kill, s |
| --- | --- | --- | --- | --- |
| Beside the source | 2; 10; 50 | 413; 93; 19 | 0.03; 0.10; 0.47 | 0.20; 0.25; 0.63 |
| Behind a `key_by` | 2; 10; 50 | all done; 282; 58 | 0.05; 0.06; 0.42 | 0.31; 1.12; 0.76 |
| In timers of 0.5 s | 2; 10; 50 | 984; 275; 56 | 0.47; 0.50; 1.16 | 0.50; 0.56; 1.06 |
| It computes, behind a `key_by` | 10 | 265 | 0.08 | |
| After 20,000 quick records: beside the source; behind a `key_by` | 10 | | **3.20; 7.68** | |

Kestrel, by `tarn-bench saturate --embedded` for 8 s with three workers, old and new in turn. The machine was too noisy to show a few percent.

| payments for each core second, without the launcher | runs |
| --- | --- |
| before | 128,564; 123,919; 101,249; 108,132 |
| after | 139,202; 130,984; 129,162; 135,701 |

Each step logs three more bytes. At 40,000 payments a second, decisions rose from 16.1 to 18.0 bytes a payment.

## Timers that records overtook

At first records only gave way to timers that were slow to fire. But an allowance also lapses while a task is held up, as by its disk, and the
next step then fired eight of the timers that were due and went on to its records. The fault case `slow-disk` caught a timer that was 750 ms late. Now
a step takes no input while the last one left timers, or while one is 100 ms late. As in Flink, timers that set others faster than they fire keep input waiting.

## A wrong guess

The watchdog samples whether the thread is asleep in a stage, and at first those samples were taken as the time slept. On crowded cores they come
late and are few. A test then saw a second takeover, and in one of eight runs by hand a sleeping worker was evicted as far too slow. Now the samples only
say that stages sleep, and the time is what is left after the thread's processor time and its waits for a core and for rows. In 24 runs none was evicted.
