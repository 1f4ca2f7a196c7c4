# fixes-701 and fixes-702: a `--yes`, and a script, that were left over took effect again

**Found** by a test of the fixes to the operator's tools, at 3acd9cf2.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| fixes-701 | With `--import` dropped, or `./monday` for `monday`, the job went back again and repeated output | An import was known only by all its words | The record also knows the savepoint and each `--import`. If none is new, only `--go-back` consents |
| fixes-702 | After `--revert-if` had gone back, `tarn upgrade --parallelism 2` ran the rejected script | An upgrade without a command opens the job's files again | It does not after going back |

Earlier releases' imports cannot be listed. So if a job began under one of those and has been reshaped since a savepoint of theirs, only `--go-back` takes it back to that. The files of the import that its first start under this release names are noted.

**Cost and limits.** Such a job is refused though it may never have started from that savepoint. An `--import` whose path is made absolute still counts as new. So does one without `--from`, if its words change together with the release.

**Tests.** `test_a_yes_that_is_left_over_…`, in `test_imports.py`, and `test_a_rescale_does_not_bring_back_…`, in `test_going_back.py`.
