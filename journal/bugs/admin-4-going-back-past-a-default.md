# admin-4: going back past `change_default` changed keys' values

**Found by** the test of the operator's tools at dd40b911.

**Showed.** A card's limit was 100. Version 2 made that the default, so the card was no longer stored. After `--revert-if` or `--downgrade`, its limit was the old default, 50.

**Cause.** The call renamed the default's note in the plan, so that it was compared in neither direction.

**Fix.** A changed default counts as a change of state, past which there is no going back. Defaults are compared whatever version their notes name, so a later version that leaves the call out is checked too.

**Cost.** A `change_default` under a version that has already run no longer excuses a change.

**Test.** `test_there_is_no_going_back_past_a_changed_default`, in `python/tests/test_going_back.py`.
