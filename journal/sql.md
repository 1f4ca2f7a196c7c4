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
Where the right side can fail, it is now evaluated [only on the rows that need it](bugs/services-502-a-plan-that-doubles-with-each-view.md).

After those fixes, 16,000 fresh seeds gave 21,351 queries, of which 15,710 had rows, and all their 607,566 rows agreed. Joins by the bounds of windows came later, and have had about 2,500 seeds.
At 68d7fb0e, with the new scanner of JSON, the 15,400 seeds from 6,000,000 on gave 20,587 queries. Of those, 15,177 had rows, and all their 573,376 rows agreed.

The generator draws again when DuckDB itself overflows, since its integers and decimals are narrower. A sum of doubles, a mean, a variance and a transcendental function are compared to nine digits, and all else exactly.

## Speed

A first, rough comparison had Tarn only equal to Flink on a filter and a window, and three times as fast with `OVER`. It had Flink read a file in one task, on a crowded machine. [The manual](../docs/sql.md#speed) has the proper one, of 86208b36 on a quiet machine.

**Where the time went.** In q2 over a quarter of all samples were in reading JSON. `serde_json` found each value's end, and the value was then read again for its type. In q21 a quarter were in a backtracking search: `regexp_extract` was a `regexp_replace` of the whole text, which no literal prefix could skip through.

| change | why |
| --- | --- |
| A scanner for flat objects, in `rows/scan.rs` | It takes names in the table's order, plain strings and integers in one pass, and leaves any other value to `serde_json`. The usual form of a time is read directly too. In q2's profile, reading fell from about 0.6 to 0.25 µs for each event |
| Text with no escapes is copied to the output, and a decimal is written with no `String` | They were checked, escaped and allocated for nothing |
| `regexp_extract` asks the `regex` crate for its group | The crate then finds the literal first |

No other library was tried for the scanner, such as `sonic-rs` or `simd-json`, so it is not known whether one would do as well. Two seeded tests in `test_sql.py` hold the handwritten parts to others' readers: 4,000 documents, most of them damaged at one place, against Python's `json`, and 1,000 times against `jiff`.

These are thousands of events for each core-second, in three runs each in turn, with the same engine on both sides. The three changes were timed together, but q2, q5, q7, q8, q11 and `OVER` write little and so show the first nearly alone, and only q21 has the third.

| query | before, ca410708 | after, 86208b36 | gain |
| --- | --- | --- | --- |
| q0 | 448, 490, 411 | 554, 750, 789 | 1.7 |
| q1 | 388, 399, 386 | 520, 749, 633 | 1.6 |
| q2 | 572, 635, 587 | 1,379, 1,431, 1,427 | 2.4 |
| q5 | 254, 244, 233 | 347, 351, 335 | 1.4 |
| q7 | 130, 159, 139 | 165, 180, 168 | 1.2 |
| q8 | 1,261, 1,845, 1,828 | 3,300, 3,322, 3,175 | 1.8 |
| q11 | 343, 407, 377 | 618, 727, 643 | 1.7 |
| q14 | 479, 541, 425 | 958, 1,050, 978 | 2.0 |
| q21 | 136, 155, 132 | 479, 541, 508 | 3.7 |
| q22 | 372, 417, 360 | 532, 686, 642 | 1.7 |
| `OVER` | 101, 115, 107 | 122, 141, 132 | 1.2 |

Against Flink, the geometric mean went from 1.5 to 2.8. **The goal of three is missed, and so is twice on q5 and q7.** Four lanes ran side by side on the 32 cores, so they shared the memory's bandwidth. Flink ran beside only the second build, which left that build's runs less crowded by other runs of Tarn, and may flatter the gains above.

**A wrong guess: that `OVER` was safe.** It is at 0.9 of Flink with a hot bidder and times in milliseconds, where the rough comparison had said 3.

| planned, and not built | why not |
| --- | --- |
| Decode only the columns that are read | Finding a value's end is most of what is left, and copying it is little. A sort or a join would also lose the columns from which the next version may compute |
| Add up before the shuffle | It would spare q5 a part of its cost, and let a window without keys use many tasks. But a late row that stands for many would be counted once, so the stage needs a way to count it for all |
| Skip a sorter's storage of rows that the same step releases | It is the next step for `OVER`, whose rows are stored twice: once in the sort, and again in each column's range. It is a change to the engine's sorter |

**What stands in the way,** by profiles on a crowded machine. In q7 each bid is a row of state under a key of its own, and goes to a standby too, which Flink's heap does not: the kernel takes 36% of the samples, much of it for fresh pages, and reading JSON 3%.
In q5 no function has more than the allocator's 8%, and each auction makes five windows' rows that pass through a second window and a join. With `OVER`, finding rows of state leads, at 8%.

## Running the oracle

`python/tests/sql_oracle` makes seeded random queries and data, with nulls, skew and disorder. It runs each through crashes, rollbacks and rescales, and compares every row with DuckDB's. A function is accepted only once it generates it.

```sh
cargo build --release --workspace --example rehearse
cd python/tests && ../../scripts/python run python -m sql_oracle --seeds 16000
```
