# known-130: a shared import with `--from` was wrongly refused

**Found** by reading the code at dd40b911.

**Showed.** Each share had the savepoint, and only its own keys of an `--import`. The coordinators said that rows were missing.

**Cause.** A share's receipt summed the rows of both, and so had neither all nor none of another share's.

**Fix.** The savepoint and each `--import` are compared apart.

**Cost and limits.** Shares that an earlier release wrote, and no job has started from, must be run again.

**Test.** `test_each_share_may_have_all_of_a_savepoint_and_only_its_own_keys_of_a_file`.
