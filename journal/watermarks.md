# Watermarks travel with reports and ticks

**The problem.** A window closes when no earlier record can still come. The usual way to know is a watermark sent down
every channel, behind the records. Here that would undo the rule that nothing periodic goes on a channel: a 512-way
shuffle has 262,144 of them. That design was not built.

**The choice.** Each report has a watermark for each vertex, and each tick brings back the lowest. That way round is
shorter than the records', so it needs a rule: a task reports a step's watermark only once *the step is final*, and
*final steps have consumed every frame up to it*. Both are known already, from the frontier and the acknowledgements.
The watermark that a step acts on is logged with its other decisions, so windows replay like anything else.

In the simulator each frame is stamped with its sender's watermark, and its consumer checks the stamp.

| rule | seeds that fail |
| --- | --- |
| Only that the step is final | 481 of 2,000 |
| Only that its frames are consumed | 7 of 2,000 |
| Both | 0 of 40,000 |

**What the simulator found.** The first 2,000 seeds passed, but 4 of 20,000 did not. In all four the ledger had been made
to lose steps. A lost step that made frames is missed by its consumer, but one that only raised the watermark left no
trace: the consumer replayed the watermark, and the producer then sent earlier records. Now, after a rollback, each
consumer says what its log relied on, and a producer that never promised so much stops the job.

**Idle streams** need two ways of combining. Among a source's partitions and tasks, an idle one is passed over. Among the
tasks of a later vertex it is not, because they share their inputs: one that is idle further back has windows yet to
close. A partition is idle only when its store keeps saying that it has nothing more, and not when no step has taken a record from it, or
a backlog or a recovery would make records late. For the same reason a new primary takes back its predecessor's word that
it was idle.

**The price** is delay. Acknowledgements go out every 62 ms unless traffic hurries them, and each shuffle waits for one.
These are the times from an append to the committed output that it causes, over 40 lone events, in `examples/nexmark`
on three workers. They shared three cores of a shared 32-core Xeon VM that was very busy.

| output | shuffles that the watermark crosses | median | worst |
| --- | --- | --- | --- |
| Query 1, a map | none | 14 ms | 65 ms |
| Query 11, sessions | 1 | 101 ms | 192 ms |
| Query 5, a window of windows | 2 | 175 ms | 269 ms |

A job with no event time sends a byte more in each report, tick, acknowledgement and cut, and nothing more in a step or
a frame. Its stages are not quite untouched. With dead letters, collections and lookups' lineages all added, callgrind
counted 12,416 instructions in `Stages::run` for each of 200,000 Kestrel payments, against 12,071 before. It was 12,671
until three small functions on that path were made to inline.

**Checked end to end** by `examples/nexmark`: 434,400 events through 37 takeovers and 10 rollbacks gave exactly the rows
that SQLite gives, and no late record.

**Limits.** Unless it feeds [a sort](loading-and-sorting.md), nothing slows a partition that runs ahead in event time, so
in a backlog open windows pile up in state. And a task reports one watermark, so a waiting lookup also delays the windows after a `key_by` on its other branches.

**Checked against a model** by `crates/tarn/tests/random_graphs.rs`. With one fix at a time taken out, so many of its 200 seeds failed: 44 without
[`reorder`'s holds](bugs/operators-101-watermark-passes-reorder.md), 23 without [the panes' turns](bugs/operators-103-panes-out-of-order.md), and 1 with
[stale idleness](bugs/rust-2-stale-idleness.md), which therefore has a test of its own too. `TARN_SEEDS` sets the number of seeds.
