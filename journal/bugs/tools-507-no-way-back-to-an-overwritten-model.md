# tools-507: `--revert-if` could not go back to a model that had been overwritten

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** Every record went on becoming a dead letter.

**Cause.** The launcher keeps the old code, but not its models' files, and asked only the plans for an obstacle.

**Fix.** Before a trial, the old command must still give the version that is running.

**Cost.** One more start of the job's program before each trial.

**Test.** `test_a_trial_is_refused_if_the_old_models_file_has_been_overwritten`, in `python/tests/test_reverts.py`.
