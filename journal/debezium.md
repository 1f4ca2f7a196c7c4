# Debezium as a format

**The problem.** In [a trial with a fraud job](a-new-user.md), Debezium's envelope had to be unwrapped by hand. Its JSON had `"AeJA"` for 1234.56, 7305 for a date, and a placeholder for a large column. A backfill refused a plain export.
One update had a null in a column that was typed as text. It became a dead letter, and the table kept a blocked customer as not blocked.

## What the real one writes

The first step was to start Debezium 3.4 against PostgreSQL and read its messages, for every type and every kind of change. Several things were not as expected.

| seen | what follows |
| --- | --- |
| The placeholder has five spellings: text, bytes, a list of that text, a list of its bytes as integers, and a UUID | All are known |
| An update of the primary key is a deletion and an insert, and the insert has placeholders too | The old row may be in another partition and another task. So it is refused, with the remedy |
| A null in a column with a default came as that default | It is the converters' default, and the message is the same as a true one. The manual has the setting for JSON. The oracle's first run failed on this in Avro, where the tested converter has none |
| NaN in a `numeric` came as null, and so did an unchanged one of 6,000 digits | The same |
| A deletion's `before` has only the key, and defaults for the rest | It is never read |
| A truncation has no key, and by default is not written | It goes to any partition |

## A format cannot do it alone

Unchanged columns, repeats and truncations all need state.

| option | for | against |
| --- | --- | --- |
| Decode only, and demand `REPLICA IDENTITY FULL` | No state | The whole old row goes in the database's log at each update, and truncations still cannot be followed |
| Teach `join_table`, `join_as_of` and broadcast state to merge and to clear | No second copy | Three operators change, they hold the job's values and not columns, and a job that reads the changes itself gets nothing |
| A stage keyed by the row's key | `tarn erase` reaches it | No stage can list its keys, so nothing can delete them all |
| **A stage keyed by one of 1,024 shards, each with a map of its rows** | Made of `process` and collections, so nothing in the protocol or the operators changes | A second shuffle, and a second copy of the columns that could be large |

The shards were at first called by their bare numbers. By reading the code, erasing card 7 from all stages of a Rust job would then have emptied shard 7, and a later truncation would have left its rows standing. A Python job did not show that, since it reads keys otherwise. They now have a prefix.
An erasure still misses the row's own copy. To mend that, the leader must route such a key to its shard, and the stage must remove one entry of a map.

Only the columns that the job's type asks for are kept. An empty row is read once as the job is described, to learn their names.

## Types

A message becomes the same cells as a row of a file, and the job's type reads those by the backfill's rules. So all three languages came with no new conversions, and an export is read as a message is by construction.
Decimals are given as text, since serde's `deserialize_any` would take a number through a float.

JSON without schemas cannot be read safely by the job's type alone: `"1234"` is a decimal as text, and also the base64 of -26588.24. Serde does not say that it wants a decimal either. So the job lists such columns.

## Order

The rules here [have since been replaced](debezium-order.md). They took it that within a key, and between a truncation and any row, PostgreSQL's locks give the `lsn` the order of the commits, which is not so for an insert that waits. Also, a restored database starts its log anew, and a clock can be set back.
Going by either alone would then drop new changes in silence. So a change counts as old only if both its `lsn` and its time say so, and otherwise the order of arrival decides.
A snapshot's row has the slot's `lsn`, which a transaction that it does not show may precede, so such a row never outranks a change.

For `join_table` only the last row matters, and partitions may pass each other freely. For `join_as_of` the versions matter too. Three ways were thought through, and none was built.

| option | why not |
| --- | --- |
| Sort the changes by time first | A quiet table's last change would wait in the sort, while its idle source lets the payments pass |
| Give each surviving key a deletion at the truncation's time | `TRUNCATE` and `INSERT` in one transaction share that time, and the deletion would win |
| The same, a microsecond earlier | A change before the truncation in the same transaction would outlive it |

So a timed source stops if the two do pass each other. Debezium itself promises that order only for one partition.

## A change that cannot be read

A record that fails leaves no trace, so one record cannot both delete a key and be a dead letter. The stage gives two, and the next stage fails the second. A join then meets no row, which a rule must allow for anyway.
Always stopping the job was the other choice. It would let one odd row stop all payments of a job that has asked for dead letters.

## What a second pair of eyes found

| found | cause | now |
| --- | --- | --- |
| A timed table went live from an export, and its topic had an older truncation. Every row was then gone for good | The truncation deleted the export's rows at the export's time, which outranked the inserts that had followed it | A row with no `lsn` outlasts a truncation that is older by time, and a key's next version is never earlier than its deletion |
| `CREDIT NUMERIC(12,2)` in the list of columns, or a misspelt name, left `"AeJA"` in a text field | The name matched nothing | Case does not count. A name that neither the row nor the job's type has stops the job. The row alone would not do, since old messages lack a column that was added later |

## How it is checked

`python/tests/test_debezium.py` runs three real connectors: JSON, Avro, and JSON without schemas in three partitions. After each of 150 random transactions it notes the table and the commit's time.
Kafka Connect is killed so that it repeats changes, and a worker of each job is killed. Jobs in Python, Rust and SQL must give the table as it was at each commit and a microsecond before the next, as it is at the end, and from an export.
`crates/tarn/tests/jobs/debezium.rs` has what the real one cannot be made to do on demand.

## Erasing a row

`tarn erase` said that it was done while `NAME-rows` still had the row's text. An erasure removes a stage's keys, and this stage's keys are its 1,024 shards, each with a map of rows.

| option | verdict |
| --- | --- |
| Key the stage by the row's key | A truncation could no longer list the rows |
| Send every key to every task, as for broadcast state | Nothing else would change, but each task would stage and store the whole list of up to 1 MiB |
| **The leader turns a row's key into an address: its shard, and its id in the maps** | Chosen. The erasure goes to one task, and the rest is an ordinary edit, with the same receipts and the same rewriting of files |

The stage's own keys can no longer be erased or set, which nobody had a reason to do.
In SQL a row's key is stored as tagged fields, while the join's is text. The operator gives the join's, in the order of its `ON`, and it counts only if it is written back the same. Otherwise `07` would erase the copy of row 7 and leave the join's.
`python/tests/test_debezium_erasure.py` searches every file of the checkpoints for the erased rows' text, and for that of the others.

### A failure with no known cause

In one whole run of the tests, the case in SQL with a key of two columns still found row 7's text in the checkpoints after the erasure. The job's log showed no takeover, and its files were not kept.
A copy of the test that names the file then passed 940 times, 880 of them for that case, on 32 crowded cores and on groups of four. The test has been left as it is.

One guess is a race in the test. It waits until every row's text is in some checkpoint, which a frame in flight satisfies too, and a record that arrives after an erasure makes new state.
But an erasure waits for a checkpoint before it is made, so that frame would have had to be slow. A leak has not been ruled out.
