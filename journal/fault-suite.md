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
