# A timer's output passed the record that set it

**What went wrong.** Take a stage with event-time timers, a filter that keeps only what the timers give, and a union with the stage's input. For the records 1, 2 and 3 in one step, 72ae7e51 gives `1, 2, 3, timer`.
With fused stages the timer came first. No release had the bug.

**How it was found.** 2,000 random Python jobs were run on builds from before and after stages were fused, and each key's output was compared. 74 differed, all of which had branches that join again.
Many of those have no timers: there the several outputs of *one* record are interleaved otherwise, of which nothing is promised. The rest led to reading how timers are ranked, and to the job above.

**The cause.** A timer's output has the first rank, and is raised to that of the record before it as it joins a batch. With the filter fused, the first batch was behind the filter, and had no such record.

**Options.** Raising ranks in every fused pipe would cost each record of each job a comparison. Ranking timers behind all of the step's input would change the order for stages that give nothing for a record.
So the output of a stage with event-time timers is simply not fused. That costs it one buffer, as before; this was not timed. The test is in `crates/tarn/tests/jobs/fusion.rs`.
