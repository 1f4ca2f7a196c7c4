# wide-31: `overload` works off its backlog too slowly, once its state has outgrown memory (open)

**Showed.** With the idempotent sink, `overload` failed twice of two: "waited 120 s in vain for the engine to catch up with the load". With the transactional sink it passed once.
Every answer was right, and no worker had more than 198 MiB.

**Measured.** `83b3822`, from before the fixes, ran beside `e500f32`, each with one core for the engine. The machine's load was 70 to 260. The costs are microseconds of CPU for each
payment, from the 400,000th to the 2,400,000th.

| pair | commit | the engine's core | all threads | event loop | spilling | merging | the case |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `83b3822` | 26, of which it had 97% | 95 | 30 | 13 | 28 | passed, by about 35 s |
| | `e500f32` | 31, 97% | 105 | 33 | 19 | 29 | passed, by about 50 s, from a lower peak |
| 2 | `83b3822` | 31, 89% | 92 | 29 | 14 | 27 | **failed in the same way** |
| | `e500f32` | 26, 63% | 116 | 37 | 19 | 30 | ran out of time too, and was ended before its check |

A third pair had as little as 42% of a core, and was ended early. There the old build took 108 and the new 101, of which spilling was 16 and 20.

**Cause.** The case needs the job to keep about two thirds of its best five seconds for minutes, while its state grows. Either build keeps little more, so a machine that gets busier fails it.
Other work also slows the engine without seeming to take its core: the case picks the last one, and here that served all the disk's interrupts. They took 1 to 8% of it, and are charged to whatever runs.

The fixes did make a spilled payment dearer, by about a tenth. Half of that is [state-3](state-3-damaged-incoming-table.md), which reads each new table four times and not once.
[The state's checksum](known-19-replay-checks-state.md) has about 0.6% of the profile, and the rest is within the noise. Smaller allowances of memory are not to blame: both builds spill 3.3 kB for each payment,
and merge 9.2 to 9.7 kB.

**Fix.** None. The checks keep damage out of checkpoints, so they stay.

**On cores of its own,** at `a04dc4b` and with files in memory, it passed in its one run, with no takeover. The margin was 17 s of the 120. From a best five seconds of 14,955 a second, it worked off the backlog at 9,800.
Merging took 30% of the engine's core, spilling 17% and reading rows 12%, and the event loops had 30%. The machine's other cores were busy. So the case is still close to its limit.

**It failed again** at `a9ad27a`, with the transactional sink and files in memory. A compiler shared its cores in the first two of these runs. The third repeated the second, with the same seed, only to measure its threads.

| sink | best five seconds | the backlog's first four minutes | time allowed, and taken | the case |
| --- | --- | --- | --- | --- |
| Idempotent | 14,013 a second | 9,025 | 275 s, 278 s | Passed, since time is not looked at during the last wait for answers |
| Transactional | 13,300 | 8,592 | 272 s, over 281 s | **Failed** |
| Transactional | 12,693 | 8,959 | 280 s, 262 s | Passed |

No run had a takeover, a stall or a wrong answer, and no worker had more than 160 MiB. In the third, as the state grew, merging went from 19 to 28 microseconds for each payment, and reading rows from 5 to 13. Merges wrote 9.1 kB for each, much as before.
So the job loses a third of its speed to its own state, and a few percent from outside decide the case. Merging less would take more disk and make reads dearer, and has not been tried.

**With [patches and shared files](../patches.md),** standbys neither spill nor merge. The case passed in its one run, with the idempotent sink, on a crowded machine: its peak was 33,123 a second,
its backlog 4.2 million and its worst wait 193 s. One run does not show that it can no longer fail.

**Test.** The test that was expected to fail counted RocksDB's merges, and went with that store.
To see the wait: `make faults SINKS=idempotent ARGS=overload`, which is unchanged, and not part of `make test`. Run it on a machine that is otherwise idle.
