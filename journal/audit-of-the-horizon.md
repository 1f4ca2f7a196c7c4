# Stops in a catch-up, on real processes

Python jobs were stopped, rescaled and saved while they [read up to a horizon](horizon.md). The build was not optimised, and the machine was very busy. Each count was compared with the one that the payments' times give.

## What broke

- [horizon-801](bugs/horizon-801-a-stop-reads-the-whole-backlog.md): a stop reads the whole backlog if its times are out of order.
- [horizon-802](bugs/horizon-802-a-stop-after-history-was-sent.md): a stop spoils the features of history whose sending has ended.
- [horizon-803](bugs/horizon-803-a-table-on-two-branches-is-refused.md): a backfill that was exact is refused.
- [horizon-804](bugs/horizon-804-a-catch-up-behind-a-loaded-table.md): a catch-up behind a timed table with `load_first` begins unmerged.
- [horizon-805](bugs/horizon-805-a-takeover-during-a-stop.md): a takeover during a stop spoils the features behind a sort.

## What held

Most of these are one run.

| case | counts, all right |
| --- | --- |
| Kafka with aborted and open transactions and an empty partition, through a stop, a rescale and a savepoint | 60,000 |
| A kill during a stop, with no sort | 30,000 |
| A stop behind a sort, and behind a left join | 39,931 and 18,182 |
| A stop behind a lookup, and a savepoint | 15,000 each |
| A stop behind a timed table | 30,000 |
| A stop with records of 600 KB in 32 partitions, and 128 MiB of memory | 400 |

Live answers on 24 Kafka partitions came about as soon as before, through an open transaction, a savepoint, a kill, a rescale and added partitions.

## Leads

- A partition's first offer is 1,024 messages, however slow the job is. With a millisecond's work for each record, a savepoint of an ordered backlog took 26 s. An optimised build should be timed.
- Once, a job with a lookup gave no answer in the first eight seconds after a restart. It did not repeat.
- A broker that is paused during a stop, schemas that come late, and a handover from a history were not tried.
