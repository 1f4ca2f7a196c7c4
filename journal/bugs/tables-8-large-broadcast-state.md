# tables-8: with large broadcast state, one kill started evictions of a sound worker that did not end

**Showed.** With a million entries and nine tasks on three workers, the worker that came back was evicted whenever it was handed its primaries.

**Cause.** A new primary decoded every entry in one go on the event loop, which answered no pings meanwhile.

**Fix.** It decodes 1,024 entries at a time, for 8 ms of each round, as it applies a standby's leftover changes. It takes no step until all are loaded.

**Test.** `large_broadcast_state_is_loaded_in_slices_and_whole`, in `tarn/src/task/tests.rs`.

**Cost.** None was seen.

**Checked.** An upgrade or a rescale decodes what it inherits in one go, but on a thread of its own (`worker/inheritance.rs`), and its primary then loads in slices like any other. One of each, with a million
entries, a `silence` of one second and crowded cores, evicted nobody.

## Output then waited for the loading

**Showed.** For 3.7 s, when one worker took over five tasks of a million entries.

**Options.** Entries cannot be decoded on first use, or looked up in the store, since a stage is shown a whole `BTreeMap`. Faster loading would only move the size at which the two seconds are missed.

**Fix.** A standby keeps the map decoded, in a *mirror* (`worker/mirrors.rs`). It notes which rows each cut changes, and decodes those between its worker's rounds, whenever its rows are at a cut.
A takeover decodes what is left of that, and a primary that trades places keeps its map. The mirror is only a cache: one that fails is dropped, and a primary without one loads as before.
Nothing that is stored or sent has changed.

**Tests.** `a_takeover_decodes_only_the_broadcast_entries_that_the_standby_has_not` counts 3 values, and 5,003 if the mirror is not used.
`neither_a_takeover_nor_the_next_one_decodes_broadcast_state_again` kills real workers, and fails too if it is not used.
`broadcast_state_is_the_same_after_a_takeover_however_far_the_standby_had_decoded_it` compares output and rows with those of a primary that never fails.

**Measured.** The case, with ten tasks on two workers, at a load of 100 to 300 on 32 cores:

| from the kill to output | before | after |
| --- | --- | --- |
| with the case's 4 GiB | 11.9 s, and 19.9 s as the primaries were handed back | 0.2 s, and 0.1 s |
| the same, killed as soon as the table was read | not run | 1.3 s |
| with 8 GiB | 12.9 and 13.7 s | 0.4, 3.2 and 5.2 s |
| with 2 GiB, which cannot hold ten copies | 45 s | 51 and 58 s, with mirrors dropped |

Of the 3.2 s, 2.75 passed before the death was noticed, with a `silence` of 10 s, and the takeover took 0.45. The run of 5.2 s kept no timeline.
Thirty kills and pauses, while 60,000 keys were set and deleted, made 19 takeovers and no wrong answer.

**Cost.** A standby takes about 200 MB more for a million small entries, and runs the `Deserialize` and `Ord` of their types. A new one is ready only once it has decoded them all, or tried to for 20 s. A takeover in the
middle of a large load still decodes what the mirror is behind by. A worker that goes over its `memory` as it decodes drops the mirror and warns, and that task's takeover then waits as before.

**Checked.** Entries were set, deleted and all cleared while workers were killed, paused, drained, added, killed during a drain, and all killed at once, and while the job was rescaled and upgraded.
After each fault, the map that the tasks showed was compared with a model. Rust jobs with one standby and with two had 43 takeovers, 11 handovers and 10 rollbacks, and a Python job 15, 16 and 5. No answer was wrong.
A `Deserialize` that panicked on a standby cost only its mirror. A Python standby runs no Python, since its keys and values stay bytes, and the 121 tests in the three Python files that use broadcast state pass.
By reading, a mirror starts empty whenever its rows come from a snapshot, a stale copy or a local one, and is shown only chunks that are applied. No migration was run; a new version's standbys start with empty mirrors.
With 1.2 million entries and workers of 256 MiB, mirrors were dropped and the answers stayed right. In one of three such runs, at a load of over 400, a worker was evicted as too slow,
and the job was not protected again within 90 s. Its logs were not kept, so whether mirrors had a part in that is not known; one run without them was sound.
With a million entries and ten tasks on two workers, output resumed 1.2 s after a kill, and the job was protected again after 21 s, with one more takeover that was not looked into.
A stage that changes a broadcast value through a `Cell` is not repeatable, with a mirror or without.

The review found [tables-16](tables-16-slow-decoding-on-a-standby.md), [tables-17](tables-17-standby-waits-for-its-mirror.md) and [tables-18](tables-18-former-primary-keeps-every-change.md). Also, a mirror of 10,000 entries or fewer was
never dropped for want of memory, however large they were; now it is. And the test with real workers counted what a sender reads back, which could have passed for the work of a standby beside it.
