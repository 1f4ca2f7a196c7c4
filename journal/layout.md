# One restructuring before five reworks

**Problem.** The scheduler, the store, the failure detector, the commit rule and the hot path were all about to be replaced, and all would have met in the same
five files. At 72ae7e51 `Driver` had 61 methods, where the widest traits of Quinn, Timely, raft-rs and SlateDB have 6 to 12. The worker was 49 files in one folder,
`Coordinator` had 40 fields that 13 files wrote to, and the event loop's slices of time were constants in five files. Ordinary ideas had private names: `Hands`, `Desk`, `Pulse`, `Letter`.
Those counts are from an earlier review, made by a script that reads text.

| option | outcome |
| --- | --- |
| Let each rework move what it needs | Each would rename under the others' feet |
| A `tarn-task` crate, and an enum of effects in place of the trait, as in Quinn | The cleanest, but it changes when work is done, so nothing could show that behaviour was kept. Not needed first |
| **Moves, renames and splits that change no byte** | Chosen. The old and the new simulator can then be compared exactly |

**What was done.** 122 files moved into folders that are named for their job, and 35 types took the field's names. `Driver` is six traits of 3 to 18 methods and three of its own,
with no defaults. The coordinator's fields belong to `StoreClient`, `Election`, `Failover`, `Placer` and `Lifecycle`. `Scheduler` has every slice and pause of the event loop, with
the old values. A replica's three `Option`s became `Startup`. `Refusal` left `command.rs`, which had tied most of the runtime into one cycle of imports.

**How it was checked.** The traces of seeds 0 to 199 were the same, byte for byte, from 72ae7e51's simulator and the new one.

**What it showed.** The simulator had left six methods at their defaults: `preview`, `is_step_time`, `unread_age`, `check_state`, `archive_needs_cut` and `prepare_commit`.
It now gives those answers itself, but they are still constants, so no seed exercises a round that may not step or a sink that is not ready.

**A wrong guess.** Renaming by text is nearly safe, since the compiler finds a clash. It was not for `inlet`, whose new name `input` was already an index in the same functions,
and only the differing types gave that away. The comparison of traces is what covers a clash between two values of one type.

**Left for the reworks that own them.** The byte rates and thread priorities of background work are still outside `Scheduler`. A replica's fields for applying changes are still flat.
`Stages` and `Operator` are still wide. The parts of the coordinator own their fields, but their logic is still in `impl Coordinator`.
