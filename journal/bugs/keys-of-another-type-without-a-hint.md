# An upgrade lost the state of keys whose type had changed

**Found by** reading the fix of lifecycle-6.

**Showed.** `key_by(lambda it: it)` became `key_by(lambda it: str(it))`, and every count began again. So it was for the keys of a `MapState` and of broadcast state, even with hints.

**Cause.** Only `key_by`'s hint was held against stored keys.

**Fix.** The hints of maps and of broadcast state are too. Where there is none, a task notes the types of the keys that it inherits from other code, and fails the job if the first new keys of any input have none of them (`crates/tarn/src/task/key_types.rs`).
Maps and broadcast state are checked by the keys that are looked for too, a whole step at a time, since code may try one key and then a fallback. A start of other code after a stop now always reshapes, even with the same plan.

**Not chosen.** Comparing the code of the key's function. The type may change in any stage before it, and comparing all of those would refuse most upgrades.

**Wrong guess.** At first any one key ended the check, and a part that was `None` made another type. The test of the fixes found both (fixes-102 and fixes-101). A key that lacks a part now says nothing.

**Cost.** A job whose unhinted keys have several types can fail after its code has changed, if a task's first key is of a type that it has never stored. A hint mends that. Such a start reads all of a Python job's state, as an upgrade does; that was not timed.

**Still open.** That failure ("mixed keys") cannot be told from a changed type: in both, other code makes a first key of a type that is not stored. Only later keys could tell, and by then the first has had its effect.

`--revert-if` takes back no version that has failed, at this check or any other ("failed trials"). A failed job has no stopping point, so its successor must replay what was committed since the last checkpoint, and only the failed code is sure to repeat that.
To go back anyway would repeat output. A cure is for the failed version to replay its own steps and stop before the one that failed. That is a new course in the protocol, and was not built.

**Test.** `test_another_type_is_refused_and_the_same_is_found`, in `python/tests/test_changed_hints.py`. See also [fixes-704](fixes-704-unchanged-code-failed.md) and [fixes-707](fixes-707-made-up-keys-counted.md).
