# Watching a job without slowing it

The console and the metrics need figures from every task, and two threads that could supply them must never be kept
waiting: a worker's rounds, and the coordinator's ticks. Times here are from a shared 32-core Xeon VM that was busy with
other work.

**Pushback is sampled.** Every 10 ms the end of a round asks each primary why it may not step, and books the time since
the last sample to that cause. It is the same function that the protocol decides by, so the two cannot disagree. Nothing
was added for each record. With Kestrel at 20,000 payments a second on three workers, timers around the two calls gave
47 µs of sampling and 47 µs of making the readings in each 250 ms, which is 0.04% of a worker's time. That leaves out
one queue entry for each step of a sink. No comparison of whole runs was made: the machine's noise was far larger.

**The coordinator's thread only hands over pointers.** It used to build the status and serialize it between two ticks.
Now each worker's latest figures are behind an `Arc`, and another thread makes the answer. For a made-up job of 600
workers and 3,000 tasks, the median of five:

| work | thread | time |
| --- | --- | --- |
| Decoding and noting one reading from every worker, 96 bytes each; four times a second | ticks | 0.21 ms |
| Copying those pointers, for one request | ticks | 0.08 ms |
| Making and serializing the status, 1.4 MB | HTTP | 5.1 ms |
| Making the metrics from it, 1.6 MB | HTTP | 13.6 ms |

A tick is due every 10 to 30 ms, so either of the last two would have shown. The console asks less often the more workers
there are. It has been drawn from a status enlarged to 600 workers, and has not met a real job of that size.

**The sinks pick the output that is shown.** A reader in the coordinator would need code for each kind of store, and at
a high rate would fetch a great deal to show fifty lines. A sink keeps its last few committed frames for a moment, and
the job's workers share an allowance of 16 messages for each reading. The price is that it is a sample, and that a little
of the job's data reaches the leader whether or not anyone looks.

**Commit delay is measured where both ends are on one clock**, from a sink's step to the store's answer. So it is not the
wait of a record, and after a takeover it starts again at the replay. `tarn-bench` measures the whole wait, from outside.
