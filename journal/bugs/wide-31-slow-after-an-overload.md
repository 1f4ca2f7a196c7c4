# wide-31: `overload` worked off its backlog too slowly on a crowded machine (no fault found)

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

**Test.** `make faults SINKS=idempotent ARGS=overload`, which is unchanged, and not part of `make test`. Run it on a machine that is otherwise idle.
