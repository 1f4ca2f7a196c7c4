# Upgrades that go back

## The problem

In a trial of 72ae7e51, an upgrade to a model with one feature too many sent 4,243 of 10,000 payments to the dead letters, while the command and the status reported success.
The same trial found that the old build is refused once `Job::version` has been raised, which is what the manual asks for whenever a stage's logic changes. So an automatic way back needed a manual one first.

## Choices

These were settled by reasoning, and only the chosen ones were built.

| question | options | choice |
| --- | --- | --- |
| Who watches | The leader; the launcher; the command | The command. It is the same code under `tarn run` and on a cluster, and its exit code tells a pipeline the outcome. A leader could not start the old processes anyway. The price is that an interrupted command watches nothing |
| What is compared | The last minute; all since the upgrade | All since the upgrade. Those totals are in each cut, so a failure counts nothing twice |
| The first few records | Wait for a least number; count fewer as that number | Fewer than 100 count as 100. Waiting would never judge a quiet job whose every record fails |
| A lower version | Always allow it; run the old code under the higher number; a flag | `--downgrade`. The refusal guards against a stale deployment, and a borrowed number would have to be given at every later start |
| State that the new version adds | Drop it on the way back; refuse | Refuse `--revert-if` beforehand. A source that was dropped would be read again by the next upgrade, and repeat its output |

The launcher already kept the running binary open, and a copy of a Python job's code, so that a rebuild cannot break a restart. Going back keeps those of the replaced version.
Its check used to copy the Python code afresh, which on the way back would have taken the new code for the old.
