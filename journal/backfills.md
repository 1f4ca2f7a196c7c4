# Backfills

The [manual's page](../docs/backfills.md) says what they do. This one says why they are built so.

## The problem

In an earlier trial with a fraud job, history could reach the job only through Kafka. A driver on `TestRun` took 53 s and 2 GB for 400,000 rows, and called the live risk service 9,628 times.
When history and live input were joined by hand, 993 of 20,084 rows counted some payments twice.

## What runs the job

Only the last option was built. The others were turned down by reasoning.

| option | verdict |
| --- | --- |
| Copy the files to the embedded log, and run the whole engine | It pays for standbys, a ledger and commits that a run which can be repeated does not need. Its clock is the real one, and its partitions race |
| `TestRun` | It keeps every step and change in memory, on one thread |
| Threads in one process of the job | A Python job would get one core |
| **Processes of the job, driven in rounds by the `tarn` command** | One design for both languages, and Arrow stays in the command |

A vertex runs a round when its upstreams have finished that round. So it can merge its inputs by time, and its watermark is a plain minimum. Vertices work on different rounds at once, so a round costs one exchange with each process.
At the end the processes write a checkpoint, and the exporter of savepoints does the rest.

## The clock

A step has one clock reading. With the real clock, 90 days would pass in a minute, and no timer or time to live would act. With history's clock and large batches, the clock would be hours off on sparse data, and
a second `key_by` would lose the order within a batch, so that features would count records from their future. Therefore each distinct time is a step of its own, and frames carry their moment through the round.

These are CPU seconds for a million payments of the fraud example, over 90 days. Each is one run on a machine with a load of over 100 on 32 cores, where the same command varied from 19.3 to 23.9.

| processes | clock's step | watermark's step | CPU seconds |
| --- | --- | --- | --- |
| 4 | exact | an hour | 19.3, 19.9, 23.9 |
| 4 | an hour | an hour | 18.6 |
| 4 | exact | a day | 20.1 |
| 1 | exact | an hour | 18.1 |
| 1 | a day | a day | 16.2 |

So exact steps cost little, and are the default. **The aim was 100,000 rows a CPU second, and these runs reach about half of that.** A [quiet machine](against-72ae7e51.md) gave 48,800 to 53,200 rows a CPU second.
The profile is flat: the job's two `rolling` stages take 29%, writing Parquet 18%, decoding each row twice and hashing it about 15%, and encoding the job's JSON 4%.
Parquet's dictionaries took 4% by themselves, and were turned off. Finding the output's columns takes 5%, and could go by a sample, with a second try after a surprise.
Giving the sort's buffers room in advance, and reading JSON text without a second parser, gained nothing together: 50,000 to 58,000 rows a CPU second, against 53,000 to 63,000 without, in three pairs of runs side by side. Neither was kept.

`examples/totals` took 13 CPU seconds for 5 million rows and 46 for 20 million, sorted by `--time`. With `--memory 256MiB`, the largest process had 185 and 255 MiB.

## Who knows the types

Arrow's CSV reader guesses a column's type from its look, which turns the card `007` into 7. The plan's shapes describe stored bytes, and know nothing of defaults or of Avro's units.
So the command sends cells as the file has them, and the job's own type pulls from those: through serde in Rust, a description made from msgspec's in Python, or the Avro schema. All three share the rules for one cell.

A time with no zone is refused until `--time-zone` is given. pandas and DuckDB write such times by default, and to take them for UTC would shift the boundary by hours with no sign.

## The boundary

| option | what goes wrong |
| --- | --- |
| `--start-at` a time | It goes by the messages' timestamps, which are not the records' times |
| Skip the records up to the last row's time | It loses ties and late records that the files lack |
| End the backfill a lag before the last row | It loses those rows if the stream begins where the files end |
| Remember every row | State grows with the files |
| Remember the latest rows by a hash, and go by time before those | [It loses old records that no file has, and counts rounded rows twice](bugs/boundary-old-and-rounded-rows.md) |
| Remember the latest rows by two hashes, guess the id from a sample, and go by text where there is none | [Equal records in two partitions](bugs/boundary-twins-equal-records-in-two-partitions.md) can share a row, and a row with other text counts twice |
| **The same hashes, but [the user declares](declared-boundary.md) an id, `--until` or no overlap** | One more flag, unless a field is called `id`. Large files need `--until` if the stream repeats them |

The hash is of the decoded record, so it does not matter that the file is Parquet and the stream Avro. If the lake has other values than the messages, only `--until` can divide the two.
The hashes are rows of the source's state, so cuts, rescaling and later savepoints carry them with no new mechanism.

## Results that are not finished

A rename would publish a folder at once, but a bucket has none. So a file that no reader can parse lies among the parts until all are written. Its name cannot start with `_`, since pandas passes over those.

## Wrong guesses

- That a step for each record would be far too slow. It is within the noise above.
- That a file's contents always tell its format. The first of some bare JSON numbers passed for a CSV header, and was lost.
- That it is enough to take the watermark to the end of time. A timer that always sets another would never let the run end, so after the last row timers set no more.

## Details of the behaviour

A backfill with a table that has times is refused in these cases:

- A stream that meets the table has no times.
- Before the join, records wait for a real service or in a `reorder`, or come from an event-time timer.
- Only some of the records wait in a sort or a window, or the table derives from the same stream as those that wait.
- A stream begins before a change that a `load_first` stream has already met.
