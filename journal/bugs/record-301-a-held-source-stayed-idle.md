# record-301: a source that could take no step stayed idle

**Found by** the check of clients' requests at 3acd9cf2.

**Showed.** An idle partition had punctual records while its worker's disk was full. Between 83 and 285 of them were late.

**Cause.** Only a step takes idleness back, and the worker went on reporting the old watermark.

**Fix.** A source with `idle_after` does not count as idle from when anything keeps it from stepping until it has looked at its partitions again.

**Two more ways** to be kept from stepping were found by the same check at 52b77b7e. A source that waited for its turn behind slow stages had up to 360 late records (record-402), and so it was with one that stood still for a trade while etcd was away (record-403).
Now a standstill counts too.

**record-402.** At first a wait of 200 ms for a turn was made to count, and that ended it. But on workers that were 90% busy with a slow stage, some source then always lacked a turn, and 0 to 8 windows closed in 40 s, against 108 (fixes-801). So it was undone.
Now a source's readers are asked each time that its worker reports it, whether or not it has a turn. It is not idle if any partition that its last step found idle would not be found so now.
A quiet source has nothing unread, so windows go on closing. This only takes idleness back and is not logged, so no replay changes.

The first plan was to ask whether *any* partition has something unread. But a history that has handed event time on counts as idle while it goes on, and so does a source that is not timed. Either would then have held the live source's watermark back whenever it had a record.
Asking for unread batches alone would also miss a batch that waits for its count of partitions, or was dropped for want of memory, and a store that has fallen silent.

A record can still be late if the watermark passes it before its worker has fetched it, or has ended the step that it is in. `idle_after` says so.

That remainder has no small fix. A lease, as [for added partitions](brokers-8-an-added-partition-was-late.md), works there because the other tasks can stand still for a rare event. Here they would have to hold every batch
until each idle partition had been asked again, which is a long poll of half a second for each move of the watermark. The exact cure is to report *as of when* a partition was idle, and to let the watermark
pass only what was fetched before then. That changes the reports, the ticks and what a rollback checks, and it is not built. No test can place a record between a store's answer and a report without timing.

**Cost.** Windows wait meanwhile, even if the partition is still quiet.

**Tests** are in `python/tests/test_idleness.py`. record-403 has none.
