# serving-23: a shadow's port takes requests that the original scores

**Found** by the test of endpoints at dd40b911.

**Showed.** Both jobs had `--stream pay-requests=eu.pay.requests`. A trial payment that was sent to the shadow changed the original's state.

**Cause.** Any renaming of the requests was taken to mean that the job had its own.

**Fix.** The launcher and gateways look the real topic up in the shadow's record (`gateway/foreign.rs`). The flags alone cannot tell such a shadow from a second job on the cluster.

**Cost and limits.** On Kafka, a launcher with `--job-name` waits for its control store before it serves. A gateway with `--job-name` and renamed requests needs the control store or `--stream NAME=NAME`, unless the new name is the job's, a hyphen, and the old one.

**Tests.** `nor_does_a_shadow_take_requests_for_a_topic_that_the_original_has_renamed`.
