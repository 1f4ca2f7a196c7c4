# known-19: a replay checked output but not state

**Ended** by [one rule for hash order](../hash-order.md). Every order but that of a whole map or set now counts, and so do a lookup's requests. What follows is how it stood before, with the files and tests of that time.

**Showed.** A stage kept its process id in state, and gave no output that showed it. After a crash the replay passed, and the job went on with other state.

**Cause.** A step's checksum covered its frames and its sink's messages alone.

**Fix.** A step also logs a checksum for each stage, of its values, collections, timers, broadcast entries and the records that wait in it. A replay that
differs stops the job, and names the stage. Three choices keep a sound job from a false alarm.

- *It covers what the job's code keeps, and not rows* (`Rows::note_kept`). Migrations, purges, the links of collections, runs of timers and whatever is written
  at a cut are left out. A value counts even if it is unchanged, since equal values may or may not have equal bytes.
- *Order counts only where it is part of the value* (`encoding/order.rs`): in text, in bytes, in Python's values but for their dictionaries, and in a field whose type is a `Vec`, a
  `VecDeque` or another known list. Other sequences and maps are hashed as bags, and so is all within a type that [writes itself as something else](operators-35-sets-in-converted-types.md). The notes of a step are summed, and an entry that is written twice counts once.
- *Only the same code is held to it* (`worker/state_check.rs`). The step says which plan, binary and arguments made it. Fixed code may well keep something
  else, and must only give the same output. That is also the way out, exactly once, for a job that this check has stopped.

One part cannot be fixed without false alarms. In each case below a sound job and a faulty one show Tarn the same: one order in the step, and another in its replay. Only whether later code will
depend on that order differs, which no check of this step can know. If it does, and reaches output within a replay, that replay stops.

| order | the sound job |
| --- | --- |
| Of one step's pushes to a `ListState` | Pushes a hash set's elements, and only sums them (`nor_is_it_in_a_list_that_is_emptied_from_its_front`) |
| Of a Python dictionary | Fills it in a hash order, and only looks keys up ([python-56](python-56-dictionary-order.md)) |
| Within a type that writes itself as another | Lists a hash set, by the same calls as a `transparent` queue (`a_set_that_is_written_as_a_list_is_not_held_to_its_order`) |

Two ways to tell the last apart were considered. Reading the value again shows no other order if the set's hasher is fixed, though a replay's set, with another history, has one. And where a part lies
[proves that it was made](operators-35-sets-in-converted-types.md), but what lies on the heap may be made or kept.

A field that lies within the value itself is surely kept. Counting the order of such fields was built, caught a struct under `rename`, and was taken out, since it failed a sound job. A `Cow` that owns a struct makes the
calls of a renamed struct, with its fields in the same places. One that borrows it has them elsewhere, and is read back as one that owns it. So equal values had different checksums, and the
job failed at its first value (`it_is_no_difference_whether_a_struct_is_shared_or_owned`). `Cow` could be told by its name, but not a job's own `untagged` enum of a struct and its box.
Nor would the rule reach a renamed struct in a `Vec` or a `Box`, of which the hasher sees only a pointer. To go by the name in a derived `Deserialize` instead would extend the false alarm of operators-35 to renamed types.

The sample and `TestRun::with_faults` compare these orders. In `known_issues`, `a_replay_that_keeps_a_list_of_the_jobs_own_type_in_another_order_is_stopped` and `so_is_one_that_keeps_another_order_in_a_renamed_struct` are expected to fail.

**Test.** `replays::what_reaches_only_state_or_timers_stops_a_replay`, `so_does_another_order_within_a_value`, `a_set_that_is_written_as_a_list_is_not_held_to_its_order` and `the_order_of_hash_maps_and_sets_is_no_difference`; with real processes,
`limits::a_replay_that_keeps_other_state_stops_the_job_and_fixed_code_resumes_it`. Every `TestRun` now compares these checksums at each crash.

**Cost.** A step's log grows by six bytes, and one to five for each stage. Each value that a step uses is walked once more. Kestrel, saturated for 10 s on four
cores of a busy machine, did 121,700 to 126,900 payments a core-second in three runs, and 118,800 to 138,500 without the check. The medians are 4% apart, which
is less than the noise. Large values were not measured. An element of a collection is decoded once more as it is replaced. A stage that fills a `Vec` in a hash set's order, or a
Python list in that of a Protobuf map, now stops its replay even if its output never shows that order.

**Checked.** An independent review read each place that notes something, beside trials, dead letters, expiry and timers between sorted records. It found one
false alarm, by running: a list that was filled in a hash set's order and emptied with `pop_front`, whose note had the element's place. That is mended
(`nor_is_it_in_a_list_that_is_emptied_from_its_front`).
A Python job with dictionaries, sets, NaN, NumPy, Protobuf maps, collections, timers, a lookup, a sort, a window and far-future records ran
through twelve takeovers, two rollbacks and a rescale with no false alarm, and gave each record once.
A second review ran the check of order on about 65 values, and on Python jobs in a fresh process. It stopped sound jobs in three ways: [operators-35](operators-35-sets-in-converted-types.md),
[operators-37](operators-37-same-default-in-another-type.md) and [python-56](python-56-dictionary-order.md).
