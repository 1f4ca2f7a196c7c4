# Which rows a truncation deletes in a routed topic

## The problem

f3504233 deleted every row at any truncation, which [loses the other tables' rows](bugs/clients-506-one-part-truncated-all.md) if several are routed to one topic. Its mend went by each row's table, and so [missed the rows from before a rename](bugs/tables-704-a-truncation-after-a-rename.md). It also still [took the rows that have no name](bugs/tables-703-a-truncation-took-another-tables-rows.md) for any table's.
An insert into `clients` and then a truncation of `customers` are the same two messages, whether that is one table or two. So no rule is right for both.

## Options

| option | outcome |
| --- | --- |
| Two names are two tables if their changes alternate | Not built. A rename that is undone looks the same, and so does a clock that is set back. A shard sees a thousandth of the keys, so only the shard of shapes could judge, while the others had already acted |
| Stop at a row with no name only once the topic has shown two tables | Not built. In the case that was found, the second table was only in the export |
| Demand the option of every job | It would refuse the usual job, whose topic is not routed or has no truncations |
| **Stop only at a row that the two readings would treat differently, and let the job say** | Chosen |

A shard that does not stop has done what either option would have it do. So the job resumes exactly once with the option added.
A row with no name counts as the truncated table's if the topic has the name that Debezium gives that table's own. So a job of f3504233 with Debezium's own topics goes on as it was.

## What is left

- Under `several`, a renamed table's rows keep their old name. The job would have to list each table's names.
- A table may be routed into another's own topic. If the job says nothing, and none of the first table's rows has a name yet, a truncation of the second deletes them.
