# Checking keepers, erasures and going back

These runs were of 28064712, with real processes on six shared cores. The job with large state checks each key's whole value at every record.
They found two bugs in starting from a savepoint, [state-701](bugs/state-701-a-move-to-another-kafka-fails.md) and [state-702](bugs/state-702-going-back-reads-what-was-skipped.md). They found none in [keepers or proofs](keepers-and-proofs.md), but they were few and short.

| try | outcome |
| --- | --- |
| Two runs of 50 s with about 35 random faults and operations, among them lost disks, pauses, a missing bucket, savepoints and three changes of parallelism | No mismatch in 393,600 records, through five takeovers and six rollbacks. Each erasure that began was ended by an upgrade, and said so |
| A third, with thin standbys and two stores | It lost an object during a rollback, when no disk had the file. The job failed and named the object, so its keys were not checked in the end |
| The reproducers of state-501, 504 and 505, once each | All passed |
| A bucket was deleted under a job with thin standbys, and created again, empty | Output went on, and the warning gave the remedy. The next checkpoint restored every key after the loss of all disks |
| Four erasures just after the key's last record, with local finality, `tolerate` 0 and 2, and after `--state-only` | No checkpoint and no worker's disk had the key |
| An erasure while a standby lacked 82 MiB of a slow bucket | It took 44 s, and left no trace. One while a promoted primary lacked files was ended by the script's limit of 45 s |

None of those logs had the line about [a shared lock](priority-inversion.md), a panic or a failed proof. The four quick erasures were searched only for the first.

## A second reading of the changed tests

This covers two sections of [the list](changed-tests.md), by reading alone.

| test | verdict |
| --- | --- |
| The graft's two tests | Rightly deleted, since they call only what has gone. Other tests still check that a purge drops old files |
| `an_object_that_is_lost_or_spoilt_…` | As strict or stricter. The error's kind and the folder's flag are what the worker now acts on |
| `a_state_reads_from_the_store_…` | It has the same reads and the same last failure, but it **proves less.** It now prunes only up to the checkpoint that it reads, which is sure to be spared. That a keeper asks for this is left to the seeded test |
| The simulator's check of what replicas count on | Stricter. A joining standby counts only until it has its rows, so a lazy one's later download is still not simulated |
| `lenders-erased` | Stricter as written, but **it guards nothing while it fails.** Its one run failed at an older check, before the new ones. The list still says that it has not been run |
| The console's test of a waiver | As strict for what a waiver now keeps. `test_erasure_reach.py` checks that the error's words are gone |
| The tests of tools-601, 602 and 610 | Stricter. They accept no refusal, and go back twice |
| That of tools-609 | Stricter for a leftover `--from`. Its demand for consent to an older savepoint was dropped with that part of the fix, and is an expected failure again |
| That of tools-603 | Stricter. It needs the warning, and is still expected to fail on the keys |

## Not tried

- An erasure that runs to its end while a promoted or restored primary lacks files. Why the one above took 44 s was not traced.
- A frame that its consumer has read in part when a key is erased. An erasure does not wait for it, though the key's record in it may be done with.
- A proof that reads a missing file when the bucket goes away. It would hold one of the threads that merge.
- The same control store with a new embedded log. By the code, its new messages get the idempotency keys of the old log's.
- Full disks, a loss of power, and a real S3.
