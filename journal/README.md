# The journal

Why things are as they are. Each page has a problem, the options that were tried with their figures, and the guesses that
were wrong. A figure holds for the commit and the machine that its page names. [`docs/`](../docs) says how things are now, and [`bench/results/`](../bench/results/up-to-72ae7e51.md) has the runs.

To start with: [recovery](recovery.md), [against Flink](against-flink.md) and [the audits](audit.md).

| subject | pages |
| --- | --- |
| The protocol | [ticks and cuts](ticks-and-cuts.md), [what a frame may carry, and what a wide job costs](carry-budget.md), [frames that leave early](early-frames.md), [local finality](local-finality.md), [which rule is the default](default-finality.md), [attacks on those rules](attacks-on-the-rules.md), [a write waits for a commit](settled-calls.md), [fencing by epoch](fencing-by-epoch.md), [how often to tick](pace.md), [how often to cut](cut-interval.md), [watermarks](watermarks.md), [event times in the wrong unit](event-time-units.md), [loading first, and sorting](loading-and-sorting.md), [gaps before a reorder](gaps-before-reorder.md), [a key in two partitions](newest-entry.md), [time zones](time-zones.md), [a checkpoint that outlives its primary](reserves.md) |
| Failures | [noticing one](detection.md), [one rule for stalls](one-rule.md), [false evictions](false-evictions.md), [threads of low priority](priority-inversion.md), [where the wait goes](recovery.md), [checkpoints and rebuilding give way](background-work.md), [how late the job is](lag.md), [background work gets the slack](slack.md), [a worker that gets a part of a core](starved-workers.md), [timed against 72ae7e51](against-72ae7e51.md), [against dd40b911](against-dd40b911.md) and [against 519d9e4a](against-519d9e4a.md), [giving a worker its share back](trading-places.md), [a copy that returns](returning-copies.md), [rolling back from local disks](local-recovery.md), [checkpoints through takeovers](checkpoints-through-takeovers.md), [placing standbys, and catching up](placing-standbys.md), [a rollback always ends](ending-a-restore.md), [the job's time after a pause](job-time.md), [lost packets](lost-packets.md), [keeping a slow host out](keeping-slow-hosts-out.md), [when tasks go back](hand-backs.md), [a coordinator that returns, and a member of etcd that refuses](coming-back.md) |
| Running a task | [SQL](sql.md), [Debezium](debezium.md) and [which of its messages count](debezium-order.md), [lookups that wait](waiting-lookups.md), [one loop for each worker](one-thread-for-each-worker.md), [how stages run](execution-model.md), [fusing them](fused-stages.md), [sliding windows and joins](sliding-windows.md), [joins that wait for the watermark](temporal-joins.md), [features that answer at once](features.md) and [new ones that fill](filling-features.md), [encoding](encoding.md), [hash order](hash-order.md), [jobs in Python](python.md), [timers](timers.md) and [overdue ones](overdue-timers.md), [merging a backlog by time](backlogs.md), [one answer in every mode](one-answer.md), [naming a write](named-calls.md) and [making it in turn](writes-in-turn.md), [stages and input that misbehave](misbehaving-stages.md), [the cost of a payment](cost-of-a-payment.md), [a second look at speed](second-look-at-speed.md), [one loop for each vertex](one-loop.md), [short queues](short-queues.md), [fewer copies of a record](fewer-copies.md), [waves](waves.md), [light workers](light-workers.md), [slow stages](slow-stages.md), [bounded steps](bounded-steps.md), [the horizon of a backlog](horizon.md), [SQL rules that are filling](filling-rules.md), [truncations in a routed topic](routed-topics.md) |
| State | [the cache](state-cache.md), [what rows and cuts cost](rows.md), [more than fits in memory](large-state.md), [a store of our own](segments.md), [patches and passive standbys](patches.md), [bounding the disk](disk-space.md), [sharing it](sharing-a-disk.md), [one way to copy state](one-way-to-copy.md), [lazy copies](lazy-copies.md), [deep reads](deep-reads.md), [lenders](lenders.md), [on small stores](small-stores.md), [splitting a task](splitting-a-task.md), [thin standbys](thin-standbys.md), [merging without files](merging-without-files.md), [13 GB a worker](density.md), [reusing a disk](reusing-a-disk.md), [chained checkpoints](chained-checkpoints.md), [keepers and proofs](keepers-and-proofs.md), [pruning checkpoints](checkpoint-pruning.md), [busy buckets](busy-buckets.md), [slow buckets](slow-buckets.md) |
| Stores | [the launcher's own](local-log.md), [logging in to etcd](etcd-logins.md), [a Kafka client](kafka-client.md), [its fixed cost and the ledger's partitions](kafka-fixed-cost.md), [pacing commits](pacing-commits.md), [a schema registry](schema-registry.md), [reading what others write](reading-what-others-write.md), [headers, tombstones and tokens](whole-messages.md), [where a source starts](starting-offsets.md), [the bytes of a key](output-keys.md), [output that is refused](refused-output.md), [safe topics](safe-topics.md), [fewer requests](fewer-requests.md), [overdue requests](overdue-requests.md), [one slow broker](slow-brokers.md), [a sink that stands in](stand-ins.md), [loading a table again](reloading-tables.md), [a ledger on two partitions](ledger-on-two-partitions.md), [a sink without transactions](idempotent-sink.md), [simulating that sink](simulating-the-sink.md), [tripwires](tripwires.md), [a remote tier](remote-tier.md), [transactional sinks' positions](kafka-positions.md), [transactions that Kafka breaks apart](lost-markers.md) and [mending them](torn-transactions.md) |
| Many machines | [relays and the tree](relays-and-tree.md), [stepping in phase](in-phase.md), [frames that go on when released](released-frames.md), [the tick of a very large job](tick-at-width.md), [a takeover in a wide job](a-wide-takeover.md), [a payment's wait](where-the-wait-goes.md), [faults](separate-machines.md), [two hundred machines](two-hundred-machines.md), [the target](the-target.md), [where its time goes](where-the-time-goes.md), [starts and rollbacks at width](starts-and-rollbacks-at-width.md), [a tenth of it](tenth-scale.md), [what grows with the workers](a-thousand-workers.md), [zones](zones.md), [a source beside the task that it feeds](partners.md) |
| Operating | [one history for each output](one-history.md), [draining](draining.md), [edits of state](editing-state.md), [swapping a model](swapping-models.md), [checking Python's state in an upgrade](forms.md), [going back](going-back.md), [who may join](joining.md), [`helm upgrade` alone](kubernetes.md), [stopping for new code](stopping-points.md), [upgrades that move no state](upgrades.md), [rows that wait through one](waiting-rows.md), [saved jobs that outlive releases](saved-jobs.md), [savepoints, and rescaling that reads once](savepoints.md), [backfills](backfills.md), [their boundary](declared-boundary.md), [their one queue](backfill-moments.md) and [their reader](one-reader.md), [a way out of every failure](ways-out.md), [watching](watching.md), [counts and hot keys](counting.md), [a key's state](queryable-state.md), [showing keys, and finding them again](spelling-keys.md), [request and reply](serving.md), [the order of requests](order-of-requests.md), [TLS](tls.md), [renewing certificates](renewing-certificates.md), [floods](floods.md), [jobs from the manual alone](a-new-user.md), [the first build](first-build.md), [compiling a job](compiling-a-job.md), [a quick `make test`](continuous-integration.md), [the fraud example](the-fraud-example.md) |
| The code and its documents | [one restructuring before five reworks](layout.md), [splitting the runtime](splitting-the-runtime.md), [failures have a type](typed-failures.md), [a short manual](documents.md), [a manual for newcomers](a-manual-for-newcomers.md), [what the fixes since 72ae7e51 cost](cost-of-right-answers.md) |
| Finding bugs | [a page for each, fixed or open](bugs), [open ways to lose data](open-losses.md), [tests that were changed](changed-tests.md), [a test of writes in turn](test-of-writes-in-turn.md), [the simulator](simulator.md), [real faults](fault-suite.md), [fuzzing](fuzzing.md), [overflow checks](overflow-checks.md), [the audits](audit.md), [that of the Kafka sink](audit-of-the-sink.md), [the campaign under load](audit-under-load.md), [checking patches and savepoints](audit-of-patches.md), [checking serving](audit-of-serving.md), [failovers, tokens and gateways](failovers-tokens-and-gateways.md), [checking SQL, lenders and models](audit-of-sql-and-lenders.md), [checking features that fill, and an erasure](audit-of-filling.md), [going back and `tarn recover`](audit-of-recovery-tools.md), [the operator's tools while records wait](audit-of-tools-and-waits.md), [the checks of upgrades](audit-of-upgrade-checks.md), [event time under faults](audit-of-event-time.md), [one answer in every mode](audit-of-one-answer.md), [checking Debezium's tables](audit-of-debezium.md), [checking edits and values](audit-of-edits-and-values.md), [checking keepers and erasures](audit-of-keepers.md), [checking snapshots, columns and failovers](audit-of-clients.md), [writes, erasures and disks under faults](audit-of-writes-erasures-and-disks.md), [heirs, slices and imports under faults](audit-of-heirs-and-slices.md), [stops in a catch-up](audit-of-the-horizon.md), [what Tarn cannot see](what-cannot-be-seen.md), [wrong answers for want of a time](what-time-cannot-show.md), [wrong answers that the manual admits](wrong-by-contract.md), [checking new refusals and cached values](audit-of-new-refusals.md) |
| Measuring | [the baseline](baseline.md), [what the fixes cost](what-the-fixes-cost.md), [judging a run](judging-from-outside.md), [a peak and a peer](measuring-a-peer.md), [against Flink](against-flink.md), [the figures of this release](figures-of-a-release.md), [against f3504233](against-f3504233.md) |
