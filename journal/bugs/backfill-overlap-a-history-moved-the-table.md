# backfill-overlap: a history moves a table past the records that come after it

**Mended.** A backfill replays `load_first` streams to their end before any other. If another stream's files begin before that end, its first records are behind the job's clock.

| the case | what such a record meets |
| --- | --- |
| The history does not meet the table | The right row. The table used to go along with every history, and 495 of 500 records met its future. It now waits for the first stream that meets it |
| The same, behind a sort | The right row. A change waits behind a sort by its own time, since the history has taken the clock past that |
| The history meets the table too | The table as it was at the history's end, unless a sort comes before the join |

The third would need the table's versions, so it is refused: a stream may not begin before a change that has been replayed already. Files that overlap with no change between them are taken.

A neighbour is mended. Any stream with no times, even one that met no table, had every table loaded first, and `--time` for the table was ignored in silence.
Only the streams that meet the table now decide that. If some of them have times and others have none, the backfill is refused.

The tests are at the end of `python/tests/test_backlogs.py`.
