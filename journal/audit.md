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
3. **A missing input topic is nearly silent** (mended before the second audit). `tarn run --kafka BROKERS -- loom --prefix typo` says "running,
   and protected", and the status has no error. The source retries, as it should, but says why only in its worker's log.
4. **A used folder and a job of another shape never end** (mended before the second audit). Delete `job.json` and give another `--parallelism`;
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
A review agreed that the old charge was wrong, but noted that no tolerated fault now struck a job that was behind. So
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

By someone who wrote neither the engine nor the earlier audits. It adds partitions, power loss, PostgreSQL, processes started by
hand, retention, trades and spilled state. Every part ran once on **60b0fba**, three at a time on five cores of a shared 32-core
Xeon VM, with all disks in memory. Changes to the engine after that commit were not audited.

**No run lost, repeated or changed any output**, in streams or tables, in 1,112,545 inputs. So promises 1, 2, 4 and 5 held.
**Promise 3 did not.**

| parts | outcome | worst wait after a tolerated fault |
| --- | --- | --- |
| `default`, `classic`, `tolerate-2`, `cramped`, `jumpy`, `choked`, `flood`, `rescale`, `pair`, `spilled` | Passed | 0.98 s |
| `kafka`, `kafka-wide` | Passed | 0.97 s, and 1.39 s in a spell with no fault |
| `tolerate-0`, `retention`, `careless`, `careless-kafka` | Passed | |
| `three-hosts` | Passed, but see finding 3 | 1.92 s |
| `two-hosts`, `four-hosts` | **Failed** once each: finding 4 | 2.24 and 2.52 s |
| `three-hosts` with just `cut_leader_from_hosts`, 16 times | **Failed**: finding 3. Output was right | 5.19 s |

In the parts `*-hosts`, a wait includes starting kcat and polling a table, and a fault that held nothing up showed 0.7 to 1.3 s.
All 18 faults that were aimed at a trade came after its epoch had begun, with no handover yet counted.

## Findings

1. **No spare led for three seconds if the leader's host fell silent with half of the workers** (fixed in 1776424). A spare bid
   only if orphans were the majority. With two hosts, waits were 3.6 to 4.2 s, and are now 1.0 to 1.2 s.
2. **A worker that was back from a cut held output up a second time** (fixed in ded769f). Primaries were traded to it while its
   old connections to Kafka were still backing off, and stood still for 1.3 to 3.2 s.
3. **One host's partition could cause a rollback** (addressed in da650b3). The leader's host loses the other hosts, but not etcd. The leader
   evicts the first of the two workers that it no longer hears, just before a spare deposes it, and its own host then has some
   tasks' only copies. `may_be_cut_off` is meant for this, but the worker on the leader's own host is still in touch. With three hosts,
   8 of 16 such cuts led to a rollback, and 9 to a wait of over two seconds. It was first seen on 3d7e7b8.
4. **Two seconds leave little room where noticing takes more than one** (open). A host that lost one broker was replaced after 1.3 s, and an
   input waited 2.24 s. Two hosts that went deaf, the leader's among them, were replaced after 1.4 s, and one waited 2.52 s.
   Other cuts from Kafka cost 1.56 to 1.97 s. Busy cores and the rig's own delay are part of these figures.
5. **MinIO can lose an object that it has confirmed.** Alone, on ext4, it lost one of ten in each of three power cuts, and none with
   `dirsync`, which the rig now gives its disk alone. Before that, the job stopped at a rollback and named a missing file, as it should.

The first form of `retention` failed its own check that something is deleted: no input had been, presumably because restarts
left no time for a checkpoint. It now also waits for a deletion, and then cuts the power.

## Again, at da650b3

The sixteen cuts of finding 3 now caused no rollback, and the worst wait was 1.43 s. Then several parts ran, three at a time on five
saturated cores, with the test suite on the others. `default`, `tolerate-2`, `rescale` and `pair` passed. These did not:

- `three-hosts` waited 3.27, 2.12 and 2.34 s after three cuts, `two-hosts` 2.79 s after one, and `spilled` 11.5 s after a pause. Their output was right.
- `kafka` did not work off a backlog within 60 s. Want of CPU is the likely cause of all these, but that is not shown.
- So `kafka` ran once more, alone on seven cores. It kept up, but **one message was lost**: see [torn-transactions.md](torn-transactions.md).

## Tests that had been changed along with their code

| change | as strict? | now |
| --- | --- | --- |
| `offsets` asks again while a leader changes | Yes. It only observes, and any other error still fails | |
| `brokers.rs` waits for the rollback first | Yes. The old one could take the job's first commit for it | |
| Reach is judged by brokers, not by the ledger | The three scenarios are unchanged, but the simulator now gives the ledger a broker. The launcher's store has none, so a worker that alone loses it is no longer replaced | The guarantees say so |
| A damaged store is copied at one moment | Yes | |
| The console's 600 workers | Yes. The assertions are unchanged, and fail if the page is not enlarged | |
| A waiting record is not numbered again | Stricter: both records must come out | |
| `pause_while_behind` | No. Any cloth counted as output, and a late rollback went unseen | Each partition of three streams must move, and rollbacks count until the backlog is gone. It prints the backlog: only `flood` and `cramped` had one |

## Still not tested here

- Separate machines: `--machines` has never been run. Real disks, which may tear or reorder writes; full or slow ones; clock jumps.
- One broker's partition or power loss, and a store that comes back with an old or empty disk.
- The two seconds near the peak rate, or with gigabytes of state. Kestrel itself, which the fault suite runs.
- `--retention-size`, TLS and SASL, added partitions, aborted input transactions, consumer-group offsets, and a table that refuses a row.
- Relays, the report tree, `tolerate` 3, several workers on a host, runs of over five minutes, and bounds on memory and disk.
- That a stage which reads the system clock is caught, and the answers 408, 409, 410, 413 and 503.

# The fourth audit

By someone who wrote neither the engine nor the earlier audits. It adds torn transactions and separate machines.

## Torn transactions

The parts `torn*` [tear transactions](torn-transactions.md) on real brokers, by signals alone. Workers are stopped until their messages have
been acknowledged, and then two brokers until their waiting fetches have run out. The workers wake and commit, so the third broker
decides alone. It is killed, and started again at once. The brokers' files must then show a transaction that ended twice, or the part fails.
These ran on six or seven busy cores of a shared 32-core Xeon VM, with all disks in memory.

| code | Kafka | runs | committed and then aborted, by partition | output |
| --- | --- | --- | --- | --- |
| 4259a3c, before the mending | 4.2.0 | 3 | 34, 36, 17 | **Lost in all three**, and doubled in at least one |
| 851101f | 4.2.0 | 3 | 66, 13, 25 | Right |
| 851101f | 3.9.1 | 1 | 40 | Right |
| 78104bf | 4.2.0 | 3 | 22, 17, 12 | Right |

The first run at 78104bf **failed** all the same: at a load average near 90, it did not work off a backlog in 60 s, and struck only eight
times. The last had just four tears, each before a rescale; until then, that fault had started the job again at its old parallelism.
`tear_an_abort` never got a commit to follow a lost abort, so that case is attacked but not shown.

## Separate machines

`apart` ran on eight VMs of two or three cores, with Loom at 851101f: 33 faults and 97,155 inputs. **Streams and tables were right**, no
tolerated fault led to a rollback, and Kafka ended a transaction twice in two partitions. **Promise 3 was missed after 7 of the 19 timed faults.**

| fault | worst wait | worst time for the plain producer |
| --- | --- | --- |
| `kill_tolerated`, twice | 3.91 and 3.02 s | 0.62 s |
| `power_host`, `pause_tolerated` | 3.84 and 3.36 s | 0.69 and 0.63 s |
| `cut_all_from_s3`, `terminate_worker` | 2.87 and 2.35 s | 0.50 and 0.39 s |
| `deafen` | 2.02 s | 0.35 s |
| the other twelve, and no fault | 0.74 to 1.93 s, and 1.00 s | 0.10 to 0.34 s |

The waits follow Kafka's, and three of the seven began more than five seconds after their fault. The brokers synced every message, and one lost
17% of its time to other VMs. The leader's log has each takeover begun within 0.8 s, and protection back within about two more. So slow brokers are the
likely cause, but no run with faster ones has shown that. During the last kill the rig was also reading the brokers' files, which it no longer does.

A first attempt ended after five faults, with right output. Its checker waited for a lap of under a second, which those machines did not give, and so lost
its place in the timetable. It now waits for nothing, and charges what is left of one fault to the next.

## Other parts

`default`, `flood`, `retention`, `careless` and `careless-kafka` passed at 851101f, and `kafka` and `rescale` at 78104bf. `two-hosts`, at 851101f on three
busy cores, **missed** the two seconds four times: by waits of 2.02, 2.10 and 2.32 s after cuts, and of 3.40 s for an input that was sent 3.2 s before the
first fault. The job must now work off its start before that fault, as before every other.

## The third audit's own changes

| change | right, and as strict? | now |
| --- | --- | --- |
| `pause_while_behind` | Stricter than before. But it looked for only 4 s, so a standstill from the worker's return at 2.5 s could never count | It looks until the backlog is gone. In most parts there is still little or none |
| `power_after_a_deletion` | Yes. It adds a fault and a deadline, and the check that had failed is unchanged | |
| `dirsync` for MinIO | Yes. The guarantees assume it, and no disk of Tarn's has it. PostgreSQL shares MinIO's | |

A run that gets stuck now has its output judged too, and a flood of one kind of breach no longer hides the others.

## Still not tested here

The third audit's list stands, but for separate machines. Their power cuts and partitions are the rig's own, by a file system's shutdown and a firewall.
That a fenced write is *rejected* is still judged by its effect alone, and that no other task restarts only by the job's own count of rollbacks.

# The fifth audit

By someone who wrote neither the engine nor the earlier audits. It adds Kestrel, with a checker of its own, which refused all 30 spoiled
records: a verdict dropped, doubled, or changed by one bit in any of its 25 fields, among others. All 23 parts ran once on **93e9c3f**, three at a time
on five or six cores each of a shared 32-core Xeon VM whose other cores were busy, with all disks in memory.

**No run lost, repeated or changed any output**, in 1,685,689 inputs, and no tolerated fault led to a rollback. **Promise 3 was missed twice**, in
161 timed faults. Twenty parts passed, and three failed.

| parts | outcome | worst wait after a tolerated fault |
| --- | --- | --- |
| `kestrel`, `kestrel-kafka` | Passed, but see finding 3 | 0.64 and 0.66 s |
| `default`, `classic`, `tolerate-2`, `cramped`, `jumpy`, `rescale`, `pair`, `spilled` | Passed | 0.76 s |
| `choked` | Passed | 1.15 s |
| `kafka`, `kafka-wide` | Passed | 0.86 s |
| `torn`, `torn-narrow` | Passed. A transaction was committed and then aborted 45 and 8 times, by partition | |
| `tolerate-0`, `retention`, `careless`, `careless-kafka` | Passed | |
| `three-hosts` | Passed | 1.77 s |
| `four-hosts` | **Failed**: finding 1 | 5.01 s, and otherwise 1.30 s |
| `two-hosts` | **Failed**: finding 2 | 2.01 s, and otherwise 1.45 s |
| `flood` | **Failed** after two of its 23 faults, through the rig's own fault: finding 4 | |
| `flood` and `kestrel` once more, with the rig mended | Passed, in 661,477 more inputs | 0.79 and 0.61 s |

## Findings

1. **For ten seconds after a broker was away for all, a host that loses it is not replaced** (mended in b64f3db). Two hosts were cut from Kafka 2.4 s after all
   had been, and the leader's log has no takeover: output waited until the cut was healed. `RETURN_SILENCES` excuses them for twenty silences.
2. **A leader's host that goes deaf leaves no room** ([mended](detection.md#the-audits-findings); the third audit's finding 4). The spare led after 1.4 s.
3. **A worker's failure adds to a slow lookup's wait** (since [changed](placing-standbys.md#a-lookups-timeout), but not audited again). With a timeout of 1 s and a service that mostly answers late or never, a payment waited 1.1 s
   at worst, but 2.0 to 2.5 s if a worker was also killed or paused. Presumably each new primary waits the whole timeout again. These faults are not timed.
4. **The rig's readers fell behind by themselves** (mended). `flood` did not work off a backlog in 60 s, though the clock readings in its output show a steady
   rate. The workers were 20% busy and the rig's process 105%, with an older engine and with no fault too. Its readers shared a lock; without it, the rig
   takes about 60% and keeps up. Earlier audits' waits in `flood` may have been partly this.
5. **Two hosts of three that lose Kafka are not replaced, even at `tolerate` 2** ([mended](detection.md#the-audits-findings)). `four-hosts` ran again at b64f3db, and **failed again**, with right output
   and a wait of 6.00 s after `cut_from_kafka`. The fault before had got the fourth host barred, so its word did not count, and by the code a broker that most
   members lack is away. Whether finding 1's sequence is mended has been shown only in the simulator.

## On separate machines again

`apart` ran once more, on eight VMs of the same sizes and at 93e9c3f: 35 faults and 110,580 inputs. **Streams and tables were right**, no tolerated fault
led to a rollback, and Kafka tore one transaction. **Promise 3 was missed four times**, by waits of 2.14 s after `cut_off`, 2.25 s after `power_leading_host`,
2.28 s after `kill_tolerated` and 2.29 s after `cut_all_from_s3`. In those turns the plain producer waited 0.32 to 0.50 s for the brokers, which sync every
message, and a spell with no fault had a wait of 1.59 s.

## The fourth audit's own changes

| change | as strict? | now |
| --- | --- | --- |
| The start is worked off before the first fault | No. The old charge was wrong, but no fault struck a job that had just started | Every scenario of `run` begins with a pause, which may cause no rollback, nor two seconds without output. The worst was 1.40 s |
| The checker of separate machines waits for nothing | For timed faults, yes. After the others, a job could stay behind unnoticed | What was sent in such a fault's turn, but for its last two seconds, must be out before the next |
| `pause_while_behind` looks until the backlog is gone | Stricter | |
| `apart` replaced `--machines`, which never ran | Not quite: it has only three hosts, no faults aimed at trades, and lacked two cuts | It cuts hosts from PostgreSQL and from all of Kafka too. A rehearsal on one machine passed, before 93e9c3f |

## Still not tested here

The fourth audit's list stands, but for Kestrel. That ran at 2,000 payments a second outside bursts, with little state, and under no partition or power loss.
Its checker does not look at message keys, at how soon flags merge, or at whether a lost connection is retried, and it lets a timer be two seconds late.
