# audit-57: a worker's resident memory rises as its peers are killed

**Showed.** With a spilled, constant state and `--memory 16MiB`, a worker went from 38 to 53 MiB over 160 kills of its peers. P32's check of open files also failed once in two runs.

**Measured.** The same case ran for 340 kills, with a counting allocator around mimalloc, and `mallinfo2` for glibc's heap, which RocksDB uses. These are medians, in MiB.
The machine's load was 150 to 310 at first, and later over 500, on 32 cores. After the 260th kill it stalled etcd, and the job rolled back three times.

| kills | spilled states | threads | Rust: in use, resident | glibc: in use, resident | glibc's heaps | all resident |
| --- | --- | --- | --- | --- | --- | --- |
| 31 to 60 | 1 | 55 | 15.3, 33 | 3.1, 11 | 62 | 47 |
| 121 to 150 | 1 | 59 | 14.7, 36 | 3.5, 14 | 67 | 52 |
| 181 to 210 | 2 | 66 | 20.8, 44 | 4.4, 22 | 77 | 69 |
| 241 to 270 | 2 | 80 | 20.2, 47 | 4.6, 24 | 90 | 80 |
| 301 to 330 | 2 | 88 | 24.0, 55 | 4.0, 42 | 105 | 102 |

**Cause.** No leak shows. Memory in use rose when the worker was given a second spilled state, and when the job fell behind, and not with the kills. What rises is memory that has been freed and is kept.
Pools start threads for bursts of work, and more on crowded cores. glibc gives each thread a heap, up to eight for each core, and keeps it when the thread has ended. A pool's idle threads take turns, so a few jobs a second kept alive all that the worst burst had started, each with pages of mimalloc's own.

**Open files.** No leak shows. Over the first 240 kills RocksDB's tables swung between 2 and 47, and sockets between 37 and 66, and no deleted file was ever open. The check allows a rise of three files, which is less than that noise:
started at each of 201 kills in turn, it would have failed 74 times, and for threads 46 times. It has not been changed.

**Settings.** The case ran again, three times side by side, with settings of the allocators in the environment. Each figure is all resident memory, and glibc's part of it, in MiB.
The second worker had two spilled states and the others one, and each ran once, so compare along a row.

| settings | kills 41 to 60 | 81 to 100 | 121 to 140 |
| --- | --- | --- | --- |
| none | 51, 13 | 57, 15 | 58, 16 |
| `MALLOC_TRIM_THRESHOLD_=131072` | 53, 10 | 59, 12 | 59, 12 |
| that, `MALLOC_ARENA_MAX=2` and `MIMALLOC_PURGE_DELAY=0` | 37, 3.6 | 38, 3.8 | 37, 3.8 |

The three together were not made the default, because the event loop would then share a heap's lock with threads of the idle class, which crowded cores starve for seconds.

**Fix.** Tarn's pools end a thread that has been idle for half a second, not ten. The job's own lookups keep Tokio's setting. And once a process has opened RocksDB, `heaps.rs` fixes glibc's thresholds
and trims its heaps every two seconds, on a thread of ordinary priority. Each thread still has a heap of its own. The trimming thread may wait for a starved one, but holds no other heap's lock meanwhile.
Both act on the process, so a Python worker has them too.

**Checked.** The case ran side by side, with a Rust job, at a load of 110 to 290 on 32 cores. Each worker had one spilled state. The figures are medians of all resident memory in MiB, glibc's part of it, and threads.
The last two rows had the fixes of audit-53 and known-40 as well, and in the last the lookups' pool had the half second too.

| | kills 1 to 15 | 31 to 45 | 106 to 120 | 136 to 150 | P32's check |
| --- | --- | --- | --- | --- | --- |
| before | 42, 9.7, 50 | 50, 12.4, 51 | 59, 16.5, 57 | | failed, for memory and threads |
| glibc's part alone | 38, 4.6, 45 | 42, 5.9, 50 | | | failed, for threads |
| both | 29, 5.0, 25 | 32, 5.3, 26 | 32, 5.0, 24 | 32, 5.1, 24 | held |

With the lookups' pool as it is now, the check held over 136 kills. That worker was given a second spilled state early on, and stayed at 39 to 40 MiB from the 16th kill.
The case was not run with a Python job, nor with a budget of 1 GiB or more, where mimalloc is told to keep freed memory until two thirds of that are resident.

**Test.** `tarn-state/tests/heaps.rs`, and `the_threads_of_a_burst_end_though_a_little_work_goes_on`. Each fails without its part of the fix.

**Cost.** The `measure` example, with a million keys in 64 MiB, took 17.8, 18.0 and 20.8 s of CPU, and 19.3, 18.4 and 18.4 s without, in turn on those crowded cores. Waits were not measured. Work that comes after a pause of half a second
starts a thread. In a worker that has spilled, every block of 128 KiB or more from `malloc` is mapped afresh, a Python job's too, and a call of `malloc` may wait while its heap is trimmed.

**Checked again.** A Python job with spilled states passed `kill-each-role` and `lose-both-copies`. Its memory was not measured. By reading, nothing that outlives a job is kept in a thread of those pools, and the trimming thread never holds one heap's lock while it waits for another's.
It does hold the event loop's for as long as that heap takes. In a bare Python process on crowded cores, 100,000 holes of 9 kB took 302 ms of CPU at the first trim and 57 ms at each later one, and 10,000 took 24 and 6 ms. So a job whose own code frees gigabytes in such pieces could stand still for a `silence`.
With the fixed thresholds, making and freeing a block of 1 MiB took 407 µs there, and 28 µs without.
