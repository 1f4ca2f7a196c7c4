# Joins that wait for the watermark

## The problem

In a trial of 519d9e4a as a fraud team would use it, the same payment met different rows of a table live, in a catch-up and in a backfill. With customers that were blocked on day 10, 1,000 of 1,000
payments of day 5 saw the block in a backfill, which leaks the label into training. `join_table` goes by the order of arrival, and each mend of that order since has left cases that it does not reach:
timers, lookups, `reorder`, and every live catch-up. Payments with no chargeback could not be labelled without a stage of timers. And 400 of 400 chargebacks that were ten minutes old were late,
though their source had a lag of an hour.

Only the chosen designs were built. The others were turned down by reasoning, and have no figures.

## A table as it was

| option | why not, or what it costs |
| --- | --- |
| Go on ordering arrivals for `join_table` | Each stage that holds records needs a case of its own, and a live job has no order to go by |
| Keep versions, and answer at once, as Kafka Streams does without a grace period | In a backlog the record can be ahead of the table, so the answer depends on a race |
| Merge and sort both streams, then keep one value | Changes would be stored twice. A sort orders equal times by content, but two updates in one transaction must go by their offsets. A late record could get no answer |
| **Records wait in a sort; changes go straight into their key's versions** | Each record waits for the longer lag |

The table is not loaded first. A timed source that is loaded first hands its last watermark on, so every payment of a backlog would be late.

A change that is late is applied all the same. Setting it aside would leave a blocked customer unblocked for good.
The first version removed a deletion as soon as the horizon passed it, so with no `history` any late change could bring a deleted key back. To refuse every late change of an unknown key would stop a job at
any new customer who came a moment late. So a deletion stays for a day, and each task notes the latest that it has removed. Only a change from before that, whose key has no version as old, is in doubt.

`history` is not among the words that name the stage's state, or changing it would discard the table. So each task notes how far it has removed versions, and that stays as a floor for its keys after a reshaping.
The first version took the highest of all forebears' horizons for all keys. That would have made records late which an earlier stage of a slower task still held.

## The left join

| option | why not, or what it costs |
| --- | --- |
| A mark and a timer for each record in the inner join's buckets | A bucket's left records are an unordered chain, so each timer of a busy key would read all of them |
| The inner join, with unmatched records kept again in a sort | Nearly every payment is unmatched, so the state doubles |
| Keep left records only in a sort, and give all results when the interval ends | The simplest, but a chargeback of day 2 would be reported on day 60 |
| **Each side in pages that are ordered by time** | A timer for each record, where the inner join has one for each bucket |

Both joins share those pages, the `Timeline`. A page is named by its end, and not by its start. Entries leave from the front and may also arrive there, and neither renames a page.
The list of ends is one row, which is written at each halving of a page. So a key with a million entries of 100 bytes copies 0.8 MB for every ten. That has not been measured, and a third level would end it.

The inner join keeps its buckets, since its rows are in released formats and it needs far fewer timers.

## A rare stream

An idle stream was left out of the watermark, so its lag counted for nothing. But a lag says how far a record can be behind the present, and the busy streams show the present.

| option | why not, or what it costs |
| --- | --- |
| Give the busy source the longer lag | Its other windows would close an hour later too |
| Have the idle source's own watermark follow the others | Its own windows would close by another stream's times |
| Always take the difference of the lags off, where they meet | While the rare stream is awake, the wait would be twice its lag |
| **Take it off only while that stream is idle** | Results wait for the longer lag, as they do while it is awake |

Each task already hears every vertex's watermark, and logs the one that it acts on. So it only logs a lower one, which is always safe, and neither the protocol nor any message changes.

## How it is checked

`python/tests/test_temporal_joins.py` sends one seeded input, with 30% on one key and many equal times, through both joins. DuckDB's `ASOF LEFT JOIN` and `LEFT JOIN` give the same rows as a live job that has a takeover,
a rollback, a rescale and a savepoint, as a backlog with a kill, and as two backfills. `crates/tarn/tests/jobs/temporal.rs` holds each join against a plain model, and counts the rows that are left.
