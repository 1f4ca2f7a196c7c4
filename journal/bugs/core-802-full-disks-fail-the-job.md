# core-802: full disks fail the job

**Found by** a test of full disks, with real processes, at ab14c33d. It is open.

**Showed.** Something else took the free space on the disks of all three workers, once, while the job had input. The workers died 21 to 52 times for lack of space, and after 70 to 100 s the job had failed for 15 rollbacks in a row.
It stayed failed when there was room again, and its error spoke of memory and of code. That was so in three runs of three with 200 MB of state, under `tarn run` and on Kafka. With 60 MB, a minute brought six rollbacks, and the job went on afterwards.
[The guide](../../docs/operations.md#disks) says that "the job waits for space or for more workers". It does so when the state itself grows slowly into the reserve.

**Cause.** This is from reading the code and the logs. A worker that has died deletes its local copies as it restarts (`claim` in `tarn-worker/src/folder.rs`), and so has enough room to join.
A restore then downloads its files without waiting for room (`fetch_and_open` in `tarn-worker/src/restore/loading.rs`), and the worker dies at the first write that fails. `Relapses` in `tarn-coordinator/src/crash_loops/rollbacks.rs` counts each such rollback as it does those of a stage that kills its workers.

**Likely fix.** Have a download wait for the room that it needs, with a warning. Do not count a rollback whose workers have died for lack of space.

**Test.** There is none yet, since it needs file systems of its own and over a minute. These steps show it.

1. Mount a tmpfs of 600 MiB on each of three workers' folders. Run a job with `--parallelism 3 --memory 256MiB --checkpoint-interval 10s`, which overwrites 50 kB of incompressible state for each record.
2. Send 4,000 keys, and take a checkpoint.
3. Fill each file system with `fallocate`, send 2,000 of the keys again, and watch the status for two minutes.
