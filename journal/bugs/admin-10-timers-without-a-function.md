# admin-10: an upgrade that took away `on_timer` dropped pending timers

**Found by** the test of the operator's tools at dd40b911.

**Showed.** The upgrade was accepted, and the timer's record never came.

**Cause.** A stage took on timers whether or not it had a function for them.

**Fix.** Such a stage fails the job while the old code can still go on. The plan names the stages that have a function, so `--revert-if` is refused for a version that adds one.

**Not chosen.** Refusing by the plan alone. It cannot tell whether any timer is pending, so the function could never go.

**Cost.** None in use.

**Test.** `test_an_upgrade_may_drop_on_timer_only_once_its_timers_have_fired`, in `python/tests/test_changed_hints.py`.
