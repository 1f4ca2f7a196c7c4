# Pacing commits after a stall

**The problem.** At [the target](the-target.md), the worst waits came 0.8 to 1.5 s after output had resumed. Each sink sent its whole backlog at once, and the ledger's writes and the input then queued at the fullest broker.
A backlog cannot drain faster than the brokers take it. What a sink can choose is whether it waits in the brokers' queues, ahead of everything else, or in the sink.

| option | verdict |
| --- | --- |
| Limit a commit to twice its usual size | Not built. A second's backlog would take a second to drain, however much room the brokers have |
| A window that follows only the delay, as in TCP Vegas | Not built. Brokers that are slow for another reason would shrink it below the job's own rate |
| A bound on one process's batches at a broker | [An earlier trial](bugs/kafka-37-batches-swamp-a-slow-broker.md). At the target a worker has one sink, so it bounds nothing. And batches that wait for a frozen replica would hold up other partitions |
| **Slices that follow the delay, and never fall below twice the usual rate** | Chosen (`append/pace.rs`) |

The next slice is what the brokers would have taken promptly, judging by the last. Promptly is within twice the quickest recent answer and 20 ms. So slices grow about fivefold each time while answers take 5 ms, and 8 MiB go in four.
A slice has at least 64 KiB for each partition that the sink spreads over, since more appends would only add to a wide sink's cost. An ordinary commit is one slice. The oldest frames go first, so the payments that have waited longest wait for less.

`figures_of_a_backlog` has 48 sinks that each write a megabyte a second, and stall for one. Three brokers and the client shared four crowded cores, so the brokers were full. These are two runs of each in turn, with four stalls in a run.

| ms | all at once | in slices |
| --- | --- | --- |
| The slowest ledger write after each stall | 66, 48, 51, 90; 55, 52, 43, 67 | 32, 29, 29, 35; 38, 30, 27, 50 |
| Until the last backlog was written | 188, 202, 135, 154; 163, 144, 138, 147 | 240, 223, 204, 196; 219, 141, 159, 228 |

**So the ledger's worst wait fell by two fifths, and the drain took about a quarter longer,** by the means. More requests cost more of the cores that were the limit here.
Brokers with room, a quiet machine and a job's worst wait have not been measured. `sink=transactional` is not paced.

The pump also looked at all of a sink's lanes for each answer, which is quadratic in a wide sink's partitions. It now takes all the answers that have come, and looks once. kafka-37's job has not been run again.
