# admin-207: old code with `--upgrade` was refused after a failed fix

**Found** by the test of the operator's tools at 0ad24a04. dd40b911 does not have it.

**Showed.** After a crash, fixed code's replay differed. The old processes, whose command still had `--upgrade`, exited with code 78. So did they after two upgrades in a row had failed at their start.

**Cause.** The fix of stores-2 noted a version when it led, though it might never run, and looked only one version back.

**Fix.** The record tells which version made the last checkpoint (`Assignment::maker_of`). That one, and no other, is let back into a failed job. Letting in any replaced code would be stores-2 again.

**Cost and limits.** A field in stored format 25. A fix that commits output, and fails before its first checkpoint, also lets the old code back. Its replay is checked as ever.

**Test.** The two tests `the_code_that_last_ran_comes_back_…`, in `cli/successors.rs`.
