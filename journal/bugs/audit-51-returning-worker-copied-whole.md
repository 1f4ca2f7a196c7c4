# audit-51: a worker that returned within seconds could be sent whole tasks

It broke P23, and cost time and traffic. No output was wrong. **What was left, chiefly for a worker that has restarted, is [audit-53](audit-53-restarted-worker-copied-whole.md).**

**Showed.** `on_a_cluster.py` killed one of four workers for a second, and 14 MB of 20 MB of state were copied. That check counts what any worker was sent, so a
script then counted the bytes on the returning worker's own link, over eight kills and four pauses. Ten times it received under 1 MB. After two of the kills it
was given a 10 MB task that it had not held, as a whole copy. In the simulator a pause of ten seconds did the same.

**Cause.** A returning worker was seated only where a standby was missing or still copying. With a host to spare and a state that is copied quickly, there is no such seat.
The load was then evened out without regard to the worker's copies. And while it was away the others had been evened out, by moving the very tasks that it had run.
A primary knows only the keys that it has changed itself, so that made its copies useless.

**Fix.** `coordinator/returning.rs`. A worker that joins is seated for the tasks that it has useful copies of, each in place of the latest standby. It then trades places with the primaries
that replaced its own. For 140 silences after a takeover, nothing is moved for the sake of counts, unless the worker is back, another has come in its stead, or some worker is heavy.
Moves for disks and for measured work go on. Leftovers are kept until the worker's standbys have joined.

**Test.** In the simulator's `returning.rs`: `a_worker_that_returns_after_its_standbys_were_rebuilt_elsewhere_is_sent_no_snapshot`, now for five shapes of job and pauses of up to a minute,
and the four after it.

**Cost.** After a worker is lost for good, the others stay as the takeover left them for 70 s by default, and not for about one. While a host that has returned is on probation, other moves for the sake of counts wait too.
A standby that was made meanwhile is dropped again. The coordinators remember a name for each task that was taken over.

**Checked.** An independent review added `whichever_workers_go_and_return_the_job_ends_up_protected_even_and_at_rest`, which passed with sixty seeds and keeps six. It found no test that waits for the others to be evened out
while a worker is away. On a very crowded machine 203 of 205 `cli` tests and 9 of 11 fault cases passed. One of those tests wrote to a partition that Kafka did not list yet, and now waits for it. The other test,
`local-recovery` and `pause-and-return` ran out of time, and passed once the load had halved. If several workers are away, a new one gets no primaries until all are replaced or the 70 s are over.
