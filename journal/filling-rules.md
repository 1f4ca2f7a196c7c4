# A new SQL rule says that it is still filling

**The problem.** A frame or a window that an upgrade had added or discarded gave partial sums with no mark (sql-fills). A rule such as "the card's first payment this month" fired for every card. A new left join said that a row had no match, where it had only missed that.
[Features](filling-features.md) refuse such an upgrade until the stage chooses. But adding a SQL rule or column is never refused, so here the default is null, and `SET while_filling = 'partial'` is the choice.

## What a stage has missed

The options were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| The clock, as for features | A job that reads old data would be silent until it reached the present. It is used only for a table that had no times |
| The stage's first watermark, and the lag | That is the slowest partition's. A quicker one may have been read hours further |
| Each source announces its latest time | A new kind of message, or a broadcast edge in every job |
| **The highest watermark in the former sources' metas, and the lag** | Chosen. A backfill's savepoint has the end of its files there |

A task reads those metas as it inherits, and only if the upgrade opens a gap. With over eight, one task of each vertex reads them for the others. The gaps are a part of each task's meta, so they go through failures, rescales and savepoints, and a replay finds the same.

## What reads such a stage

A window over a new frame would sum its nulls to a partial value. To mark each withheld value in its row would need a third kind of value in every expression.
So the compiler follows each column and each condition, and gives every aggregate a list of the stages that it depends on, each with a length of time. A window that does not read the new column is not affected.

## A column that is used too soon

One upgrade added a column, and the next used it while older rows still waited, since a plan knows only the one before it. A field that waiting rows lack is now a gap too, which ends once the sources' watermarks have passed all that may wait.
The new version reads the last checkpoint's metas before the old one stops. A check at the stopping point would be exact, but would leave the job stopped. So a refusal may be out of date, and advises `tarn checkpoint`.

## Wrong guesses

- **That a source always knows its watermarks.** It kept none if no stage waited for them, which is so before a job's first frame. Nine tests failed.
- **That any changed condition on such a field should be refused.** A rule that is added and then tuned has left those rows out already. So a plan notes what each missing field comes to, and only a new harm counts.

## What a second pair of eyes found

| id | found | now |
| --- | --- | --- |
| edits-801 | Taking `'partial'` out made full frames of `ROWS` null again, since nothing had counted their rows | They are always counted |
| edits-802 | `coalesce` of two new columns was accepted, and then refused every later upgrade. A plan noted each field alone | A column whose meaning has not changed is allowed |
| edits-804 | A lag that an earlier upgrade had shortened dated the gap too early | The source keeps that time as a gap of its own |
| edits-805 | A new frame over a new aggregate, or over a new column behind a join, was partial | It depends on the gaps of fields too |
| edits-806 | A column was accepted too soon behind a long session, or a join whose other table was idle | A session always asks for consent, and an idle table counts by its lag |

## Tests and costs

`python/tests/test_sql_filling.py` has each kind of stage, and real processes with a kill, a savepoint and a backfill. [The oracle](waiting-rows.md#the-oracle) holds each value to DuckDB's.

| planner | seeds | jobs that failed |
| --- | --- | --- |
| That of ab14c33d | 80 | 36, of which 9 failed for a partial value or a refusal. The rest had `while_filling`, which it does not know |
| This one, before the five fixes above | 240, with 480 upgrades and 236,139 rows | 0 |

After those fixes, 2 of 80 new seeds failed. In both, a column of a union was renamed with consent, and a frame that reads it was null for its range, as edits-805 asks. The oracle now allows that. It had also not allowed a null in a row that only the whole frames give.

Each row of a frame looks its stage up in the gaps, which has not been timed. A frame of `ROWS` that an upgrade has added keeps one more count for each key.

## What is left

**Fills without end.** A frame of `ROWS` without a period withholds each key's first rows for good, since a key that is new looks like one whose rows were missed. A session that is left out can be of any length. What reads those could be sure only by never giving anything, so it waits only for the time that is known.

A discard that gives up waiting rows, as of a sort, starts no later stage filling. Its author has accepted that loss, and the other choice would silence every rule behind it for its whole range.
