# What real faults found

The simulator attacks the protocol, but it has no sockets, allocator, disks or brokers. So the fault suite puts each
process on a machine of its own, made of a network namespace and a loop disk, beside three brokers, three etcd members
and an S3 server. [bench/README.md](../bench/README.md#the-fault-suite) says how each fault is made.

## Choices

- **A job that must stop is then mended and resumed.** The checker cannot judge half a history: output is not causally
  closed at the moment of a stop. So the damaged checkpoint and the emptied etcd are put back, and every answer is owed.
- **A recovery is held open, not raced.** A cut from Kafka or S3 keeps a takeover or a rollback from finishing, and the
  case checks the state before it strikes again.
- **The soak never kills one worker and one coordinator.** A restart would hide a leak.

## Found in the system

No case ever saw a wrong, lost or doubled answer.

| case | what happened | fix |
| --- | --- | --- |
| `clock-jumps` | Stages ignored the jump, but Kafka refused the sink's messages as more than an hour ahead, and output stopped | Output is stamped with the brokers' time |
| `cut-leader` | A leader that had lost its workers, but not etcd, evicted the first of them to go silent | It blames nobody while it is in touch with nobody. The simulator has the scenario |
| `overload` | A worker with a budget of 128 MiB had 475 resident | See below; now 172 |
| `corrupt-state` | It fell behind for good. RocksDB syncs five times for each table that it takes in, and a small budget made tables of 128 KiB. For a while we hid that by mounting with `nobarrier` | Tables are four times as large, and the barriers are back. It passes, but still had a wait of 13.6 s |
| `corrupt-state`, by reading the code for it | A table that was damaged before its first snapshot got a fresh checksum, and could have spoilt the only checkpoint. A unit test then showed it | Each new table is held to the checksum that RocksDB took as it wrote it |

In the overload we first blamed queues. Standbys' backlogs and uploads did have fixed allowances, of 16 MiB for each
standby and 64 MiB; with those scaled to the budget, later runs had 272 MiB and more. A counting allocator then showed
about 100 MiB live under 240 that mimalloc kept resident, largely in half-used huge pages. A thread that watched the
resident size, forced a collection and shrank the cache still left 278 MiB, and was dropped. What worked is in
[large-state.md](large-state.md): a reserve, and for small budgets no huge pages and no delay in giving memory back.
The search also turned up a queue with no bound, the changes that wait for a cut. It has one now, which no case reaches.

## Found in the suite

- `corrupt-checkpoint` once struck before the state had any file to damage. It now waits for one.
- `overload` gave catching up two minutes, which is the least that a minute at three times the peak can take. It now
  gets those on top of the time that its backlog would take at the peak.
- A first soak ended after 257 faults, when a broker was restarted as another release of Kafka.
- Another ended after five minutes, when the suite asked for a topic's offsets while its leader was changing. It now asks again.

## Changed tests, checked

These were checked at `2557af4`, apart from the work that changed them: from the diffs, the code under test and new runs, and not from the reasons given.

| test | had it to change? | as strict? |
| --- | --- | --- |
| The Kafka sink under churn (`7c2a86c`) | Yes; see below | Stricter: zombies now try the fence of every partition. It passed 12 runs of 12 |
| `corrupt-checkpoint` (`4d4f2f6`) | Yes. Workers that keep their disks never read the damaged objects | Yes. The damage, the error that is owed and the repair are the same |
| `force_rollback` (`c60604f`) | Yes, for the same reason | No. A checkpoint that completed after the local copies were emptied would have spared the store, unnoticed. It now goes on until a rollback has downloaded every task that has rows |
| The bytes of a chain (`d8ef2c1`) | Yes. With the small tables of that time it sent 235 kB, since they went inline. Since `de465f8` the old form passes again | No. The state grew fivefold and the limit stayed a tenth of it, so five times the bytes passed. The limit is now a fiftieth, which is the old 205 kB; at most 135 kB are sent |
| Resending in those tests (`c21e79b`) | Yes, the interface had changed | Yes, the same keys and assertions |
| The end of the case of chains (`132e4b5`) | No, it was an addition | Stricter: the checkpoint that it waits for must have no chain |
| `await_settled` waits out probation (`085479c`) | Yes. A victim on probation may have no primary to take over | Not in the soak, which would have waited up to 30 s between faults, and never struck during a probation. It has the old wait again, and passed a run of five minutes with 50 faults |
| The health table's gap (`7f74baa`) | Yes. The margin rose from 3 to 5, and 75 ms times 5 is 125 ms times 3 | Yes. The old input is back as a row too, where it meets the ceiling |
| The fuzzer of snapshots (`7f74baa`) | Yes. A snapshot now ends with its logged keys, and none was accepted without | Yes, and those keys have a fuzzer of their own |
| `cut-from-kafka` | Yes. One look after each hold mostly missed a worker that was let in and evicted every 0.9 s | Stricter: it looks every 50 ms or so. With each sink it fails without `25993af`, and passes with it |

**The churn.** In a failing run's log, a zombie confirmed frames 510 to 531, the next owner found 510 and began at 532, and a partition lacked frames 516
to 531. No fence had broken: no reader saw a zombie's message, and five zombies of another task all stopped at one count, as they would if they were skipping what a partition already had.
The test's zombies made *other* frames under the same numbers, for that partition alone.

A job cannot do that. A writer confirms a frame only when each of its messages is acknowledged, or was in its partition at the open. Only final frames are
given to it, and whatever any partition has is at or below a frontier that is stored with it. So rules 8, 9 and 12 make that frame the same in every incarnation, and a deposed sink's confirmation is true.
A successor hears of one only through a cut, and stops the job if the store shows less. Where frames are numbered afresh, the generation changes, and a writer forgets where each partition was.

**One failure is not explained.** `corrupt-state` once did not catch up within two minutes of its first takeover. It shared four cores with another case and
the servers, on a VM whose load was above 80. It passed alone, and beside that case again, where it barely kept up.

## The soak

Two early soaks ended with more in S3 than they had had: 126 and then 156 objects, and 101 and then 147, which **failed**.
We guessed that chains of dumps were growing with the state. So we listed the bucket every five seconds, against what its
parts named, for ten minutes. There was no leak and no growth: with one checkpoint in it, it held 85 to 98 objects, a chain
had 11 dumps at most, and no unnamed object was in more than two listings.

But while a checkpoint was on its way there were up to 330, because every new epoch had S3 copy every file
([checkpoint-pruning.md](checkpoint-pruning.md)). The case samples a second after an epoch, so its median jumps once half
of the samples fall within an upload. That is the likely cause of the failure; the failed run's bucket was not kept.

With objects shared across epochs, the unchanged case passed: 367 faults in 30 minutes at 2,000 payments a second, 243
takeovers, 28 rollbacks, and all 3,588,050 verdicts right. The most objects in any of 291 listings was 183, and none was
unnamed in two. A very slow S3 could still fail it.

| median | second quarter | last quarter |
| --- | --- | --- |
| The elder worker: MiB resident, open files, threads | 165, 56, 21 | 169, 55, 22 |
| The elder coordinator: the same | 48, 52, 3 | 47, 53, 3 |
| All disks: MiB, files | 21, 152 | 22, 162 |
| S3: MiB, objects | 11, 94 | 11, 93 |
| Records in the ledger, and of positions | 5,338, 4,147 | 4,872, 4,083 |

## A minute's wait for a frozen broker

In `broker-away`, SIGSTOP to a broker held payments up for about a minute. Each row is one run.

| | worst wait after SIGKILL | after SIGSTOP |
| --- | --- | --- |
| As it was | 9.7 s | 69 s |
| Tarn's client mended, as below; beside two other cases | 14.1 s | 62 s |
| The same alone, with the brokers' `request.timeout.ms` at 3 s | 10.9 s | 62 s |
| With the suite's own clients' `socket.timeout.ms` at 3 s too | 12.1 s | 9.9 s |

Two things each take that long, and neither is Tarn's. A live broker waits for the frozen one to take a transaction's
markers: its log showed one such request given up after 41 s, and until then the sink is told that Kafka is busy. And
librdkafka, with which the suite writes and reads, waits 60 s for an answer. In the third run no worker complained after the
broker had been dropped. The suite keeps the defaults.

Tarn's own share was a few seconds. A write to a live broker waited out its ten-second timeout, as it would if that broker
were asking the frozen one about the transaction. The commit after it went to the coordinator that had already been dropped,
and lost another second. Now any broker's departure ends every late request, and a dropped coordinator is not called. The gain is
too small to show in the runs above. The first nine seconds are Kafka's `broker.session.timeout.ms`.

## The last runs

All 57 cases but the soak passed in one run, three at a time on five cores of a shared 32-core Xeon VM, at 5,000 payments a
second. The servers kept those cores full, so the waits say little about speed. That run was of `d90e972` before its last
rebase, and the soak of an earlier state of the same changes. Earlier runs of `broker-away` and `etcd-away` had failed when
a sound worker was evicted: see [detection.md](detection.md).

Twelve pairs of neighbours cost no rollback at `tolerate` 2, and six at 1. The overload's peak, on one core, was 9,672
payments a second, and it left a backlog of 857,355 in Kafka. A disk that is slow, but not stuck, cost waits of 2.7 s in that
run and 13.5 s in one before.
