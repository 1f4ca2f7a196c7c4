# admin-9: `--revert-if` accepted a version that dropped a feature

**Found by** the test of the operator's tools at dd40b911.

**Showed.** Version 2 replaced a 30-day sum by another feature, scored a card once, and was taken back. The sum was 100, and not 400 or 500.

**Cause.** `obstacle_to_reverting` passed whatever the new plan lacked.

**Fix.** The plan says how long each feature's history is kept. `--revert-if` and `--downgrade` are refused if the later version keeps less.

**Cost.** None in use.

**Test.** `test_there_is_no_going_back_past_a_dropped_or_shortened_feature`, in `python/tests/test_going_back.py`.

**fixes-703.** `--downgrade` was checked so only from a higher `Job::version`. It now is at the same one too: `test_nor_is_there_at_the_same_version`.
