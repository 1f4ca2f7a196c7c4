# How a task runs its stages

Since this was written, most stages have been [fused](fused-stages.md). Batches remain at forks, unions and windows.

**The problem.** The whole engine should spend about 4 µs on a Kestrel payment, which leaves about 1 µs for twelve
stages written as ordinary closures over serde types. And a step must give the same bytes on a standby that was
restored a moment ago as on a primary that has run for hours.

**The choice.** A task is a flat list of operators in the order of the graph. In a step each runs once, over a whole
`Vec` of records, and the buffers are swapped rather than copied. One `catch_unwind` and one witness hash for each
operator and step are enough to name the stage that panicked or that replayed differently. Pushing one record at a
time down a chain of closures was not built: it has no cheap place for either, and no batch of keys to prefetch.

Three things follow from working in batches.

- **Order across branches** would be lost, because one branch runs wholly before the other. So each record carries a
  rank, which is its input's place in the step, and a union merges by it. The input's place alone is not enough: a
  `reorder` or a lookup releases many records at one place, and a split and a union after it would shuffle them. So
  a rank is a range, which the records that come of one record share out (`rank.rs`). They cross the wire only where several edges join the same two vertices.
- **Keys are encoded once**, by the sender, and travel with the record. The first stateful stage finds all of the
  step's rows in one call, and the later ones use other slots of the same rows.
- **A hot key is decoded once a step.** Keys that a step mentions more than once stay decoded until it ends; the rest
  share one scratch value. Nothing decoded is kept between steps, so no stage can see something a standby would not.

`reorder` is an ordinary stateful stage. Its waiting records are in their key's value and not in the memo, so a long
stall upstream spills to disk and is not sent again at every cut. The price is that a key's waiting records are
decoded in each step that mentions the key.

**Measured** with `cargo test --release -p kestrel -- --ignored --nocapture`: 2 million payments at Kestrel's default
skew from empty state, 500 to a step over two tasks a vertex, on a shared 32-core Xeon VM that was busy with other
builds. It times `Stages::run`, state included, and leaves out links, logs, cuts and the calls to the risk service.

| ns for each payment | three runs |
| --- | --- |
| decode, stamp | 63, 57, 56 |
| velocity, sample, lookup, history | 777, 707, 699 |
| merge, merchant | 366, 339, 334 |
| terminal | 447, 408, 410 |
| reorder, score, decide | 543, 504, 507 |
| all | 2,196, 2,015, 2,006 |

In a further run under `perf` (2,314 ns), symbols of this crate, serde and Kestrel's own code came to about 930 ns, not
counting `memcpy`, the allocator or page faults. The largest single share was the state's own.

**A wrong figure.** The first measurement with real state was 2,900 to 3,400 ns. The harness gave each step new output
buffers, where a worker uses its own again; with that put right it was 2,300 to 2,400 ns. Compiling the job's crate as
one codegen unit then gave 2,100 to 2,200 ns, so the workspace does that for Kestrel, and other jobs should too.

**A lookup's id.** At first a `CallId` was drawn from the step's seed, so it was stable only once the step was logged: a
step that was lost with its primary drew other ids. Ids from a counter for each key would survive that, but would leave
a row for every key that ever made a call. Now each record has a 64-bit *lineage*: its message's partition and offset,
scrambled with its index at each stage. A timer takes that of the record that set it, since its due time is a clock
reading and may change. With [its root](bugs/record-1-call-ids-go-by-the-key.md), the lineage costs 16 bytes a record, and only on the edges that lead to a lookup.
