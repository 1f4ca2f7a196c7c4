# SQL as a thin compiler

An analyst's every rule needed an engineer. The aim was append-only SQL that is exact, adds nothing to the protocol, keeps state through ordinary edits, and can reach twice
Flink SQL's work for each core-second. [The manual](../docs/sql.md) has the language. This page has the choices.

## How much of DataFusion

| part | used | why |
| --- | --- | --- |
| Parser | Yes | `WATERMARK FOR` is read with its own primitives. `TABLE t` inside `TUMBLE(...)` and `FOR SYSTEM_TIME AS OF` are respelt among the tokens, which keep their places |
| Planner | Yes | For names, `*`, `WITH`, `GROUP BY`, `QUALIFY` and named windows. It is told only the names of functions |
| Physical expressions and functions | Yes | They do all the evaluating, with overflow checks turned on |
| Optimizer | No | Its coercions compare text with numbers and cut fractions off, where DuckDB refuses and rounds. Each would have needed undoing. Typing each operator once takes about as much code, and is also the list of what is accepted |
| Aggregates | No | They work on arrays, and their state is no serde value. A sum of doubles that takes values out again would also drift |
| The engine | No | Tarn's stages are the engine |

The crates that only plan are built without optimisation. DataFusion and the Arrow crates that it adds take about 13 minutes of processor time and 0.4 GB in a cold build. The time is estimated from Cargo's timings on a
crowded machine. `tarn-sql` is a binary of its own, so neither a job in Rust nor the `tarn` command compiles them. They do turn on features of a few shared crates. So the wheel's build must not leave `tarn-sql` out, or it
compiles the whole engine again, as it did at the first try.

## What a row is

| option | for | against |
| --- | --- | --- |
| Arrow batches as records | Nothing is converted | Keys, watermarks, dead letters and every operator with state go by single records. Each would need a second copy |
| A list of values | Simple | An allocation for each text, and a new column would shift the rows that wait in state |
| **One run of bytes, each field with a hash of its name** | One allocation. Sending or storing it is a copy. Any version reads any other's | Four bytes for each field, and a scan to find one |

`map_batch` hands over a step's rows. Only the columns that an expression reads become arrays, and the others are copied as bytes. Views add no stage: their expressions are put in place of their names.
That also prunes columns, and it means that a sort or a join holds the table's own columns, from which the next version can compute anything. An expression of over 200 nodes, or one with `now()` or `random()`, is computed once instead.

## State through an edit

The first design had one `rolling_with` stage for each frame, with all its columns. But that stage also holds the rows that wait for the watermark. So changing a range, the most ordinary edit, would have discarded the last seconds' payments unseen.
Now rows wait in one `sort_by_time` for each partitioning, and each column has a stage after it that holds none between steps. That costs one more pass through a sorter for each column with `RANGE`.

A window's aggregates must share a stage. Each is kept under a hash of its meaning, and one that a window lacks comes out as null, never as a partial count.
A *meaning* is a hash of what the author wrote, down to the table's columns. It does not use DataFusion's printing of expressions, which leaves out brackets and casts and may change with a release.

Outputs keep nothing, so at first nothing was noted of them. An `INSERT` that moved from a table to a view with `OVER` then wrote the two waiting rows of a test twice, and one that moved back lost them.
The plan now has each output's *routes*: a source, and the stages in which rows wait on the way. A version that drops one route and adds another from the same source is refused. To mend it instead, each waiting row would have to say which versions had written it.

Late rows were at first dead letters, and with dead letters a window kept all of a row's columns. A trial by hand showed the flaw: a job that a bad row has stopped is mended by adding dead letters, and its replay then differed.
So that setting now changes no plan, and late rows have a setting of their own.

## What the oracle found

It was written together with the compiler, and 79 of its first 80 jobs passed. The rest took thousands.

| found | cause | now |
| --- | --- | --- |
| `lpad` panicked | DataFusion allocates by a negative length | The length must be a constant |
| `round(2.675e0, 2)` differed | DataFusion rounds the product with 100, and DuckDB the exact double | As DuckDB |
| `CAST(44.955e0 AS DECIMAL(9, 2))` differed after that fix | A wrong guess: DuckDB's cast does round the product | Arrow's own cast |
| Valid queries were refused for duplicate names | The planner names `x` and `CAST(x AS DATE)` alike, and two different aggregates too | Each cast gets a label, and each aggregate its place in the file |
| DuckDB gave -327 for -326.96 | It drops digits after the point where two decimals together have over 38 | Tarn is exact, and the generator keeps its decimals narrower |

Queries written by hand later found two that the generator never draws. A key that stood twice in `GROUP BY` shifted the columns, since the planner's schema has it once: `count(*)` came out as the key. That position is now asserted.
And the conditions on a left join's left side were nested last outermost, so `n <> 0` did not guard the division after it.
Hand-made files and upgrades found more. In a file whose lines end in carriage returns, the first comment hid every later rule. 9999-12-31 was no time. A `WHERE` on one side of a join was moved before it to spare state, and so could not be changed.

Two more came of reading. Arrow orders -0 and NaN by their bits, so no `DOUBLE` is ever either. And DataFusion evaluates both sides of `AND` for a whole batch, so `n <> 0 AND 6 // n > 1` would have failed every batch, and then run a row at a time.
Where the right side can fail, it is now a `CASE`.

After those fixes, 16,000 fresh seeds gave 21,351 queries, of which 15,710 had rows, and all their 607,566 rows agreed. Joins by the bounds of windows came later, and have had about 2,500 seeds.

The generator draws again when DuckDB itself overflows, since its integers and decimals are narrower. A sum of doubles, a mean, a variance and a transcendental function are compared to nine digits, and all else exactly.

## Speed so far

`bench/jobs/sql.py` sends bids of about 250 bytes to three workers with standbys, through the launcher's log, and checks every answer. These are thousands of bids for each core-second, in single runs on a machine with a load of over 100.
Tarn was built with full optimisation, but incrementally. Flink 2.4.0 is only a yardstick: it read a file and wrote one, in one task, with object reuse, no checkpoints and no check of its answers, and this is the best of three runs in a warm JVM.

| query | Tarn | Flink | ratio |
| --- | --- | --- | --- |
| q0, pass through | 359 | 176 | 2.0 |
| q1, a decimal product | 586 | 168 | 3.5 |
| q2, a filter | 519, 430 | 431 | 1.2, 1.0 |
| q22, three `split_part`s | 242 | 151 | 1.6 |
| A tumbling count and maximum | 333, 284 | 291 | 1.1, 1.0 |
| A sum with `OVER` | 131, 139 | 43 | 3.0, 3.2 |

So the goal is not met on the queries that read few columns. That q1 beats q0 shows how rough the figures are. In q2's profile, reading JSON is about half of the worker's own code, and no function that evaluates the condition has as much as 1%.
So batches through Arrow are not what stands in the way. These are, in this order:

1. Every column is decoded, even if no query reads it. Pruning must keep whole rows for dead letters and for a backfill's boundary.
2. Each value is scanned twice, once by `serde_json` and once for its type.
3. With `OVER`, finding rows of state leads. A sorter stores each row even if the same step's watermark will release it, which is always so after the first sort.
4. A window without keys has one task, and nothing is added up before the shuffle.
5. One failing row makes its whole step run a row at a time.
