# Under `--rollout`, the replaced version takes the job back

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** configuration.md: "A coordinator that has been replaced is refused from then on".

**Trigger.** All the new processes are down for a moment.

1. On Kafka and etcd, start a coordinator and two workers with `--rollout` and the job's argument `--model 1`. Restart each in its own folder whenever it exits.
2. Start three more with `--model 2` and the same `Job::version`, and wait until they run the job.
3. Kill those three, and restart the old ones first.

Three payments were scored by the models 1, 2 and 1. Model 2 was refused from then on.

**Cause,** by reading. `has_predecessor`, in admission/rollout.rs, returns before it looks at its note if no stranger answers. So the old code resumes as fixed code.

**Test.** None yet.
