# clients-404: a burst after a quiet spell stalled a keyed upsert (and clients-406)

**Found by** the test of clients and connectors at 52b77b7e, before the release of [`tarn_rows`](known-115-writers-raced-for-a-row.md).

| id | showed | cause | fix |
| --- | --- | --- | --- |
| clients-404 | Bursts of 20,000 rows took 13 and 44 s, against 0.5 s in dd40b911 | The table was analysed while it was small, and the prepared statement then scanned it for each row | Those statements may not scan the table, and each has at most 8,192 rows |
| clients-406 | A writer that gets no records keeps the others' notes for a day. By reading, a sweep of so many would outlast its 30 s, again and again | Each sweep read all the notes | A sweep reads the next 100,000, in the order of their ids. The next follows at once if half of them went |

**Turned down.** An index on the notes' times, which each update of a note would have to change. Looking for the marks with `id = ANY(...)`, which an unanalysed table answered by reading all of a sink's notes.

**Cost.** One more round trip for each commit. A table of many notes may be twice as large as it need be.

**Still open.** The table has a day of notes if a writer gets no records, which is what clients-406's script counts. Such a writer would have to commit its mark by itself.

**Tests.** `a_burst_after_a_quiet_spell_...` and the next, in `tarn-connectors/tests/postgres/one_by_one.rs`. They count the server's scans, and not its time. What is open is in `known_issues` there.
