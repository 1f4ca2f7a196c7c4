# Checking writes, erasures and disks under faults

These runs used the release programs of ab14c33d as separate processes, on three crowded cores. Most had Kafka and etcd, with each host in a network namespace of its own.

## What was found

No run lost output or gave a wrong answer. These three bugs are open.

- [core-801](bugs/core-801-a-frame-read-in-part-keeps-an-erased-key.md): an erasure during a backlog leaves the key's record in the checkpoint.
- [core-802](bugs/core-802-full-disks-fail-the-job.md): full disks fail the job, which should wait.
- [core-803](bugs/core-803-an-erasure-overflows-the-disks.md): an erasure that lacks disk space crashes the workers again and again.

## What held

One Python job had reads and writes in one lookup, and named writes behind timers and a shuffle. Its service failed 2% of the attempts, and answered 409 while it was busy.
The checker held each write's key, request, order and answer against the service's log, and each read against its key's last write. It also checked chains of random words, edits, and each savepoint's counts against its offsets.

| try | outcome |
| --- | --- |
| Five runs of that job, with 68,000 inputs, 47,000 writes and 170 faults. They had both finalities, both sinks, `tolerate` 0 to 2, state larger than memory, rescales, and disks that were full, slow, frozen or lost power | There was no breach in 19 takeovers and 32 rollbacks. The twelve erasures that said "done" left no trace |
| Four runs of jobs with event time, in Python and SQL, with 61,000 inputs and 105 faults, among them stops and savepoints | Two were compared with a model, and every row was right. The other two were checked for missing and doubled ids, and had none |
| One zone of three was killed, paused or cut off 34 times, often while a worker was leaving | There was no rollback, and the worst wait was 1.6 s |
| Under `tarn run`, the whole disk filled up, froze or lost power, six times | All 14,640 acknowledged records came out once |
| The checkpoints' file system was frozen or full, and three workers were killed in turn | Output went on, with no rollback. After the third kill beside the frozen one, protection did not return, probably since the killed processes could not exit |
| The state grew slowly until the disks were full, three times | The job paused, and went on afterwards |
| A job was stopped, rescaled, cancelled or killed while an idle partition's broker was cut off, six times | No record was late |
| A key was erased from twelve stages in Python and nine in SQL, with a takeover, before and after rescales | No file had it, and it gave no more output |
| An erasure was cut short by a stop, and repeated after a rescale, three times | No file had the key |
| All workers died as an erasure began to trim the ledger, thirteen times | The ledger never kept the key |
| Another branch had steps of up to 1.6 s, which is longer than a write's lease | Writes were slow, but all were made |

The cores were too few for the two seconds to be timed, but for the zones. The checker of writes was not tried on spoiled records.

## Leads that were not followed

- A frozen checkpoint folder gave no warning in half a minute, though checkpoints were due every three seconds. A full one did.
- An edit waited over 30 s in a task that was reading large frames in parts.
- A bulk load on small disks ended workers for lack of space, with no fault. That may need a disk as fast as memory.
- By the code, a POST that is `read_only` believes a 409 at once, even if a former primary's attempt is its cause.
- By the code, a replaced worker's calls that wait in `asyncio.to_thread` count as begun, so they can go on until their timeout.
- Zones that have their own brokers and members of etcd, a full disk under Kafka or etcd, and going back to a savepoint with waiting writes were not tried.
