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
- `slow-disk` and `corrupt-state` each once fell behind the load for good. Their writers were waiting for the journal,
  because each sync on a loop disk also synced the host's. With `nobarrier` they took 101 and 74 s, against 209 and 263.
- A first soak ended after 257 faults, when a broker was restarted as another release of Kafka.

## The last runs

On eight cores of a shared 32-core Xeon VM, with up to five cases at once, at 5,000 payments a second. The servers kept
those cores nearly full, so the waits say little about speed. No one run at one commit had every case.

| commit | cases | outcome |
| --- | --- | --- |
| `197b7f8`, before its last rebase | 45 of the 53 | 44 passed, and `corrupt-state` fell behind, as told above |
| the commit after, "Drain the overload's backlog" | `overload`, `etcd-away`, `s3-away`, `slow-disk` | Passed |
| the next, "Keep a sync on a machine's disk" | `corrupt-state`, `slow-disk`, `power-all`, `launcher-power-loss` | Passed |
| `04b9b28` | `broker-away`, `kafka-away`, `risk-away` | Passed |
| `98faa5c`, before its last rebase | `soak` | Passed |
| `5c36cbf` | `--short`, 18 cases, on two cores | Passed, in about 7 minutes |
| `2f850e5` | the long cases, beside builds that filled the disk's queue | `broker-away` and `etcd-away` **failed**: a sound worker was evicted (see [detection.md](detection.md)). `overload` passed. `soak` **failed**, as told below |
| `ba47ec5`, with that mended | all but `soak` and `overload`, shared among four quiet EPYC VMs of eight cores | All 55 passed. In `broker-away` one payment waited 62 s, which is not explained |
| `0602a97` | all but `soak`, on three such VMs | All 56 passed |

Twelve pairs of neighbours cost no rollback at `tolerate` 2, and four at 1. The overload's peak, on one core, was 8,297
payments a second, and it left a backlog of 1,047,237 in Kafka.

The soak had 307 faults in 30 minutes at 2,000 payments a second, with 209 takeovers. Its 29 rollbacks all followed the
killing of two workers at once. All 3,590,641 verdicts were right.

| median | second quarter | last quarter |
| --- | --- | --- |
| The elder worker: MiB resident, open files, threads | 176, 56, 22 | 159, 59, 21 |
| The elder coordinator: the same | 40, 49, 2 | 41, 36, 2 |
| All disks: MiB, files | 21, 168 | 21, 187 |
| S3: MiB, objects | 16, 126 | 21, 156 |
| Records in the ledger, and of positions | 5,446, 4,085 | 4,518, 3,996 |

S3's rise is within what the case allows, a quarter and a little slack, but one run cannot tell it from slow growth.

A second soak, at `2f850e5`, had 353 faults and **failed on that same count**: 101 objects and then 147, in 12 and then
18 MiB. The other counts were within their bounds. Objects were in proportion to bytes in both runs, and a task's chain of dumps
lengthens with its state, so this may be only the state's own growth. That has not been shown, and the case is unchanged. The next
step is to list the bucket at the end, and compare it with what the kept checkpoints name.
