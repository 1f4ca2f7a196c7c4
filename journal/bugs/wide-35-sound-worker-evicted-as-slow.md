# wide-35: a worker was evicted as slow before any fault was struck (no fault found)

**Showed.** Once in five runs of `slow-disk`, during a minute's warm-up. The leader logged "starved for 570 ms, it last lost 95% of its time and used 26‰ of a core", while the other three workers lost little.
The worst wait was 1.27 s, the job was protected again after 4 s, and every answer was right.

**Cause.** The worker had lost three accounts in a row, which is what the rule evicts for. What took its time is inferred. The case's four cores, which it shared with three brokers, were full. Its state spilled to a loop device,
whose kernel threads may run on any core, and the machine's load was 198. And in that second another run on the machine gave back 13 GB of memory.

**Fix.** None. The leader cannot tell a second of such a disk from the fault that this case goes on to strike.

The takeovers that `overload` [once had on crowded cores](wide-31-slow-after-an-overload.md) may be of this kind. Their logs were not kept, so that is not known.
