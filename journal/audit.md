# The first audit

`bench/audit` tests the promises from outside, with a job, clients and a checker of its own. It was written from the
promises, `docs/` and the API's documentation, before the README and the pages on guarantees, Kafka, etcd and fleets
existed. The engine's code was read only to explain what it found. Everything ran on five cores of a shared 32-core Xeon
VM, up to five parts at once, and last on c6d3feb.

**No run lost, repeated or changed any output**, or showed a reader anything that did not stand. There were about
twenty runs of 17 to 22 faults each. On the embedded log on c6d3feb, a tolerated fault kept an input waiting for about
0.25 s after a kill, most of it the job's own lookup timeout, and 0.7 s after a pause, or 1.0 s at worst.

## Findings

1. **Input could be refused for ever** (fixed in d90952f). A source tells the store once a second how far it has read,
   and a new primary told only of partitions in which it had itself advanced. If the old one died just after reading
   `--backlog-limit` messages, the store went on answering 429, so there was never anything new to read. It showed as
   waits of 6.7 and 13.6 s in the part `choked`, and `stale_backlog` in `careless.py` reproduces it.
2. **A bad `--checkpoints` URL made `tarn run` restart its processes for ever** (fixed in df4f71f).
3. **A missing input topic is nearly silent** (open). `tarn run --kafka BROKERS -- loom --prefix typo` says "running,
   and protected", and the status has no error. The source retries, as it should, but says why only in its worker's log.
4. **A used folder and a job of another shape never end** (open). Delete `job.json` and give another `--parallelism`;
   changed code meets the same check. The coordinators exit with a good message, which the launcher prints, but it
   restarts them without end instead of exiting or reporting `failed`. It has also by then written the wrong parallelism
   to `job.json`.
5. **The two seconds were missed on busy cores** (open). With compilers on the same cores and a load average near 200,
   `kafka-wide` missed them six times, by waits of 2.7 to 11.5 s, and `flood` twice, with 4.3 and 5.1 s. On c6d3feb
   without compilers both passed, but `kafka` missed once: 2.28 s after a short pause, just after its three brokers had
   started, when a spell with no fault had waits of 1.25 s. That needs a quiet machine to settle.

Killing one of three brokers held output for 13.5 and 16.9 s. It held the plain Kafka producer for 13.1 and 14.8 s, so
most of that is Kafka's own. A fresh folder on topics that a job of the same name has written is refused, with the
remedy; on topics that were made again, or under another prefix, it runs.

## A wrong guess

A wait of 2.88 s after a pause of 2.5 s looked like a takeover that had waited for the paused worker. The clock readings
in the output showed that those inputs were sent just before the *next* fault, and ten pauses aimed at the same moment
gave 0.75 s at most. The audit now lets everything sent during one fault come out before it strikes again. The 11.5 s
above came just before a broker was killed, and is probably the same mistake.

## Not tested

- Separate machines, processes started by hand, network partitions, power loss, full or slow disks, and clock jumps.
  Without power loss, "200 only after fsync" is untested too.
- Fencing is judged by its effect on output. The audit does not show that a stale write was tried and refused.
- PostgreSQL, TLS and SASL, retention, added partitions, aborted input transactions, and consumer-group offsets.
- Relays and the report tree, `tolerate` 3, runs longer than two minutes, and bounds on memory and disk.
- That a stage which reads the system clock is caught, and the answers 408, 409, 413 and 503.

# The second audit

It ran on 82dcd99, by someone who wrote neither the engine nor the first audit: three parts at a time, each with three or
five cores of a shared 32-core Xeon VM to itself.

The rig had two gaps. It read the count of rollbacks before a fault's last inputs were out, and it did not time what was
sent from then until the next fault. Both are closed. A kill while idle is now held to the two seconds, and a kill in a
burst may cause no rollback. New are SIGTERM, workers that return with an old folder, and the part `rescale`.

**No run lost, repeated or changed any output**, in 1,659,970 inputs, and no tolerated fault led to a rollback.

| run | outcome | worst wait after a tolerated fault |
| --- | --- | --- |
| `default`, `classic`, `tolerate-2`, `cramped`, `jumpy`, `rescale` | Passed | 0.73 s |
| `choked` | Passed | 1.67 s |
| `kafka`, `kafka-wide` | Passed | 1.06 s |
| `tolerate-0`, `careless`, `careless-kafka` | Passed, so findings 3 and 4 above are mended | |
| `flood` | **Failed** promise 3 | 7.29 s |
| After the change below: `flood`, `kafka-wide`, and `flood` with just a storm and a pause, twice over | Passed | 1.00 s |
| On e355a34, after changes to the store and to standbys: `kafka`, `cramped`, `flood` | Passed | 1.67 s |

The 7.29 s was charged to a pause that followed a storm, whose own worst wait was 17.7 s. By the launcher's log, that input
must have been sent at least 3 s before the pause. The rig had waited for one lap of catching up, and struck a job that
was still behind. It now waits for a lap of under a second, and what waits meanwhile still counts against the earlier
fault. In the same order the pauses then cost 0.80 and 0.92 s.
A reviewer agreed that the old charge was wrong, but noted that no tolerated fault now struck a job that was behind. So
`pause_while_behind` does that after a storm, and allows no rollback, nor two seconds without output. In one run of `flood`
on the code of `5fd2af8`, output stood still for 0.53 s.

A worker's death together with a broker's held output for 9.2 to 10.7 s, and the plain producer for 8.7 to 10.1 s. With
an etcd member's, it held output for 0.29, 0.49, 0.51 and 3.23 s.

## Tests that had been changed along with their code

| change | as strict? | now |
| --- | --- | --- |
| `corrupt-checkpoint` waits for files | Yes | |
| `garbage` sends `Host: localhost` | Yes. With the old name, all would be refused for that alone | A sound request must also get 200 |
| `overload` drained first | No: without load, and without a limit | Under load, within the backlog's time at the peak and two minutes. It passed |
| `nobarrier` | Partly. Unsynced writes were all lost in 44 of 45 trials, and in 45 of 45 with barriers. But syncs no longer wait for a real disk | Every disk has barriers again |
| "parallelism 5, not 6" moved | No: it lost the two values, the kill before, and the resumption after | A test has all three |
| `Moment::Takeover` | No: it took the coordinator's own count on trust | Only for a worker that is leaving |
| The load's requests went from 1 to 2 ms apart | For waits, which run from when an input is due. But there are up to half as many appends | Unchanged. Costs from before 53b7301 do not compare with later ones |

## Still not tested here

All of the list above stands, and so promises 4 and 5 are not audited under partition, nor "confirmed as saved" under
power loss. Only the fault suite tests those. No broker or etcd member came back with an old or empty disk. The rates
were at most 5,000 inputs a second, outside bursts, so this says nothing of the two seconds near the peak, where
[they have been missed](recovery.md).

# The third audit

It adds partitions, power loss and PostgreSQL. A first run, on 458c664, found no wrong output, and two ways to miss the two seconds.

1. **The leader's host falls silent, and has half of the workers** (open). A spare bids only if orphans outnumber the
   members that may be content (`should_bid`). With two hosts that is one against one, so it waits three seconds for the record to
   lapse. Waits were 3.6 to 4.0 s. `power_leading_host` in the part `two-hosts` shows it.
2. **A worker that is back from a cut is handed primaries too soon** (open). They are traded to it a second after it rejoins,
   and then stand still for 1.3 to 3.2 s, probably because its old connections to the stores are still backing off.
   `cut_from_kafka` in `two-hosts` shows it.
3. **A leader that is cut off from the other hosts, but not from etcd, can cause a rollback** (open). With three hosts it
   evicted the first of the two that it no longer heard, 70 ms before a spare deposed it. Its own worker then had the only copies.
   `cut_leader_from_hosts` in `three-hosts` aims at it.
