# admin-207: old code with `--upgrade` is refused after a failed fix (open)

**Found** by the test of the operator's tools at 0ad24a04. dd40b911 does not have it.

**Shows.** After a crash, fixed code's replay differs. The old processes, whose command still has `--upgrade`, exit with code 78. So do they after two upgrades in a row have failed at their start. The message offers `--downgrade`.

**Cause.** The fix of stores-2 notes a version when it leads, though it may never run, and looks only one version back.

**Turned down.** Letting any replaced code into a failed job. A host that returned just then would bring back an old model unasked, which is stores-2 again. A cure must record which version last committed.

**Test.** None yet.
