# Bounded steps

**The problem.** A worker is to stay within `memory`, and overload is only to delay it. With one large key, a step took gigabytes or shrank to one record ([limits-502](bugs/limits-502-distinct-values-shrink-the-step.md), [505](bugs/limits-505-peers-leave-a-sort-at-once.md), [506](bugs/limits-506-a-sliding-window-of-sets.md), [510](bugs/limits-510-a-left-join-slows-with-its-key.md) and [512](bugs/limits-512-a-burst-leaves-a-range.md)). One timer or one record could hide any amount of work.

## The test

[`hot_key.rs`](../crates/tarn/tests/bounds/hot_key.rs) runs every operator that keeps rows on one key, with 5,000 records and with 50,000, and cuts after each step. It fails if the rows of a step, the bytes of a cut, the output of a step or the bytes for each record more than double. It also fails if such an operator has no case.
It does not count the heap, since the library brings an allocator of its own. It has no SQL, no dead letters and no large records.

With the fixes switched off, it found these. Each is now within its bound.

| case | rows in a step, with 5,000 records | with 50,000 |
| --- | --- | --- |
| Equal times in a sort, or in a join as of a time | 5,005 | 50,005 |
| Equal times in a rolling aggregate | 10,006 | 100,006 |
| A burst leaves a range | 5,011 | 50,011 |
| A `reorder` whose first record comes last | 4,751 | 49,751 |

It did not find limits-510, whose row has only 8 kB at that size. `timeline.rs` has a test for that.

[`slices.rs`](../crates/tarn/tests/bounds/slices.rs) compares what leaves in slices with a plain model, under random budgets, cuts, crashes and a change of parallelism. `TARN_SEEDS=N` runs more seeds.

## The budget

A step takes `a + b * n`. Two steps in a row whose sizes differ by half or more give `a`, and the next step may spend `a` or 4 ms on its input, whichever is more. So a budget doubles while that makes a step less than half as long again. After eight long steps of one size, one of twice the size is tried.

| option | why not |
| --- | --- |
| A fixed cost for bytes, and another for timers | Each would take the other's time for fixed, and they could raise each other without end (reasoned). There is one, measured only when both loads have changed |
| Delete `map_batch`'s own figure, the quickest call | Under a trickle all steps have one record, so nothing is measured, and a burst would wait for up to eight calls (reasoned). It stays as a lower bound |
| Take a smaller step that was slower as all fixed | An existing test caught this: a stage that turned slow kept its full budget. Only what both steps took counts |
| Let a budget lapse from a step's start | After a fixed cost of half a second it lapsed as fast as it grew |

## Slices

A stage with more to do than one step can take is [*midway*](../crates/tarn/src/operators/midway.rs). Its task takes no input, is not at rest, and does one slice in each step. Slices go by counts, so a replay stops at the same places.

| loop | how it goes on |
| --- | --- |
| A sort's peers | Runs of 4,096 rows are ordered in place. A cursor, in the first peer's row, has a position for each run, and each step merges the next 4,096 |
| A rolling aggregate's peers | The same merge is made twice, once to add and once to emit, since all peers get one sum |
| Values that leave a range | The sorter removes rows only after its stage has taken them, so a stage that is not ready leaves them where they are |
| A line in a `reorder` | The key is listed in the meta. The stage gives a watermark of 0 meanwhile, so later stages keep the one that they had |

SQL puts several rolling aggregates behind one sort, and they hold no records, so that an upgrade may drop them. With slices they must hold some. So the step tells them from which time peers may be incomplete, and they are midway for as long as they hold any.

| option | why not |
| --- | --- |
| Let a stop meet a cursor, and have heirs inherit it | An heir takes the lowest of its forebears' watermarks, and could neither finish the instant nor wait for it without input. A dropped aggregate would lose records. So a stop and a savepoint wait |
| Go on only as the watermark and the budget allow | After a takeover the watermark comes back only if frames are taken, and a stopping job fires no timers |
| Only show the peers that the worker is alive | It frees no memory |
| Remove a range's values ahead of its next record | It would not bound a jump of the watermark |

## What is left

- A slice goes by records and not by bytes, so 4,096 peers of 100 kB are 400 MB. The merge also holds one record for each run, which passes a slice at 16 million peers.
- An edit, an erasure, and a `reorder` that gives up on a lost record still take a whole line in one step. A join still gives all of one record's matches in one step.
- There is no one account of a worker's bytes. Answers and connections have bounds of their own, and a replica's fixed memory is not counted ([limits-513](bugs/limits-513-a-hundred-rules.md)).
- Credit is still in bytes ([limits-514](bugs/limits-514-minutes-of-queued-work.md)). Credit in time would not be enough. A source makes a frame of about 11,000 small records before it knows what they cost, and at 5 ms each that is a minute (computed). So the source's step must start small too, and follow the slowest stage after it. That slows every start and takeover, and needs measuring on a quiet machine.
