# Rows that wait through an upgrade

Thirteen bugs in SQL and two in the engine had one root. An upgrade compared what two programs would keep, and not what is stored with what will be read. The only test of restarts against DuckDB had used the same SQL on both sides.

## The oracle

`python/tests/sql_oracle/versions.py` draws a job with a union, a large column, several sorts, both kinds of join, a window and rules that share a table. It has twenty-one edits, and some of its rules have stages that are alike. `upgrades.py` makes two of them while rows wait, with a step's timers limited to three, and adds whatever a refusal advises.

```sh
cd python/tests && ../../scripts/python run python -m sql_oracle --upgrades --seeds 2500
```

DuckDB runs each version. A row near an upgrade comes once if both versions give it, and never if neither does. Each value is one version's, and only a new column may be null. Only what a refusal has named is excused, and eight of the edits may not be refused at all.
Which rows a new frame has counted depends on the steps. So in a job that takes partial values, such a frame is only held between the row's own value and the whole frame's, and all conditions ask for a value to be above something. In any other job it must be exact or null, and null only until it is full.

| planner | seeds | jobs that failed |
| --- | --- | --- |
| That of f3504233 | 80 | 36 |
| This one | 2,500, with 5,000 upgrades and 2,074,494 rows. 1,703 of the upgrades had a loss or a consent that a refusal named, and 2 were refused for good | 0 |

All twelve of its failures on the new planner were its own. A frame of `ROWS` does not get over an accepted loss in any given time, and a new one has gaps where the tasks before it had stopped at different times. A quiet partition kept rows waiting for longer than it allowed. And a row that has waited behind a union has the old version's value, which a frame that starts empty then counts.

## A field that stored rows lack

| option | result |
| --- | --- |
| Refuse every new field | Refuses the manual's own examples, and every new column |
| Refuse if one field goes and another comes | Keep `spent`, add `longer`, and switch a join's `WHERE` to that. None goes, and 3 alerts of 5 were lost. It is used only for the output's columns of a plan from f3504233, which has nothing better |
| Store a frame's result by its name, so that waiting rows keep the old value | Changes every stored tag, and mends only one of six bugs |
| **Compute again what can be, and follow the rest forward** | Chosen |

Whatever was computed before a sort or a join is forgotten there. What cannot be computed again is a table's column, a union's, a frame's result, a window's aggregate or a draw. If an inherited stage lacks one, it is followed along each route to an output. It may end in a new column, and nowhere else.

`coalesce(new, old)` passes. At first `x OR new` was to pass for any `x`. But from `WHERE y` to `WHERE x OR new`, a row that both versions give is lost. So each route's conditions are noted, and the rest of the `OR` must include a former one.
A new rule may leave out the rows that waited. It may not write them for a false reason, as `new IS NULL` would.

A large column was to be computed where it is needed. Then each of a hundred rules on one view would have taken a stage for it, of 254. It is computed once where it is written, and once after each sort or join.

## Names

Of two stages that ask for one name, the first in the file gets it. Names that do not depend on the order would have renamed stored stages, and a process compiles its file before it sees the former plan.
So the former plan is renamed instead, along with each task's list of slots. A column, a window or a join is found by its meaning, and a sort by its columns. That needs nothing that f3504233 had not noted.
An import places rows by the savepoint's names, so it refuses such a job.

## What outlives a discard

| option | result |
| --- | --- |
| A stage of its own for the waiting records | Every stored join would have to be split |
| Send them to the late stream | They are not late, and most jobs only count that stream |
| Drop just those that no longer fit | Peers are numbered and counted, and the loss would be silent again |
| **Take on the rows in the stage's slot, and none of its versions** | Chosen. No stored byte changes |

Such a stage is no heir to the checks of tables and sources, which must see it as empty. It is one only to the tasks.
A discard is also the remedy for a key that has another meaning. A record that stayed under its old key would then meet the wrong row, so each is given to the job's `key_by` again. If a stage changes the records between that and the join, this cannot be checked.

In SQL a join's versions go with its table. That is not declared as a discard of the join, since a file that had discarded its table under f3504233 would then have seemed to miss one.

## What is left

New frames that gave partial sums, and a column that was used too soon, have [a page of their own](filling-rules.md).

- **No discard says how many records it drops.** The check sees plans and the sources' metas. No stage counts its waiting records, so only a scan of all its rows could tell, and the rows of a stage that is gone are never read.
- **A plan from f3504233 has no conditions, and of a window's fields only the aggregates that had names.** A new aggregate with a name is now checked. One with none looks just as it would in the same statements, which must not be refused. So for those, sql-503, sql-510 and sql-525 are seen only from the second upgrade on.
