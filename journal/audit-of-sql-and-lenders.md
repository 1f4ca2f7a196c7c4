# Checking SQL, lenders and models from outside

**The problem.** The last check of the promises was three releases old. Since then Tarn had gained lenders, thin standbys, tasks that step before their files have come, tables that reload,
`tarn model set`, as-of and left joins, SQL and Debezium. Each had its author's tests, but none had met overlapping faults, and the check was a dozen commands that each checker chose afresh.
[The results](../bench/results/earlier-promises.md) list the runs. This page has the choices and the findings. It was written by someone who wrote none of the code under test.

## What was added

| promise | how a client sees a breach | why so |
| --- | --- | --- |
| Lenders, thin standbys, missing files (P181, P183, P186) | Loom's 4,999 rows of 12 kB each check themselves, on workers of 16 MiB. Loans are overwritten, lenders are struck, and S3 is slowed | A round could pass without borrowing anything. So it reads the workers' counters, and fails if nothing was thin, lent or started lazily |
| Doubling (P199) | The same rows, while their task goes from 1 to 2, 4 and 8, and back to 1 | Loom's large stage had a fixed parallelism, so no earlier rescale had ever split it |
| Calls that write (P166) | The service has a call for a record that no output has | The old check looked only at the calls of committed records, so a call for a step that was taken back passed |
| Models (P191, P192) | Each query says which model had been reported "done" when it was sent. Each answer names its version, and folds the model's value into a chain | No clock has to be compared |
| Tables that reload (P190) | Keys change only while the job is stopped, and it starts once Kafka has dropped the tombstones. Each query says which change came last | A change that arrives while the job runs may rightly be met later |
| Joins and SQL (P194, P195, P197, P198) | The same rows are worked out as a batch, in plain Python. One table is idle, and each upgrade adds a rule | DuckDB is already the compiler's own oracle |

`make audit-all` runs all of it. Each round is a process of its own with new stores, which costs half a minute, but a broker that one round has damaged cannot fail the next.

**Wrong guesses.** The first large round struck four lenders, and no read ever met a wrong byte. A loan lasts only seconds, so a fault that is drawn at random mostly misses it.
Each round now begins by losing a primary with its whole standby, and overwrites every loan for nine seconds. The next five rounds had 16 wrong reads, and refused them all.
A wrong row also shows only when a record reads it, and the last restore was followed by few records. So a round now ends by reading most rows again.

## Does the checker see anything?

Spoiling a sound record tests only the comparison. So two jobs also run with a real fault, and the command fails unless each gives its breach and no other.

| planted | what Tarn then does | found |
| --- | --- | --- |
| Loom says that its calls only read | It makes them before their steps are final | `writes`, with 139 calls in the first try |
| Atlas is given `trust.tombstones=true` | It keeps its table after the tombstones are gone | `reload` |

No safeguard was taken out of the engine itself, since a build took six to ten minutes on the crowded machine.

**One planted round failed for another reason.** Its seed drew large records, workers of 32 MiB and the transactional sink. At a load of 170 each commit took 0.9 s, so the job fell behind, and the round ended before its calls were judged.
Output never stopped. The same storm held on that build and on the day's first, side by side. The round was left as it is, so give the whole check quiet cores.

## SQL

The compiler's generator had agreed with DuckDB on 21,000 queries. So the 394 that were tried here were written after reading the compiler, to be what a generator does not make: repeats, aliases that hide columns,
operators without brackets, and guards. They ran by `tarn backfill` against DuckDB. Then came 34 upgrades, 149 variants of a CSV, a JSON and an SQL file, real Kafka and PostgreSQL, and starts from a backfill.

| found | kind | now |
| --- | --- | --- |
| A key that is in `GROUP BY` twice shifted the columns, so `count(*)` came out as the key. The planner's schema drops the repeat, and its list of keys does not | Wrong answer | Mended |
| In a `LEFT JOIN`, `x.n <> 0 AND 10 // x.n > 0` made dead letters, since the guards were nested in reverse | Lost rows | Mended |
| A renamed table was refused with the advice to discard its state. Following that wrote every row again | Repeated rows | The refusal says so |
| In a file whose lines end in a lone CR, all rules after the first comment were dropped | Lost rows | Mended |
| `9999-12-31`, the usual end of a version, was no `TIMESTAMP` | Valid data refused | Mended |
| Changing a threshold in `WHERE` after an interval join was refused, since the condition had been moved before the join | Broken promise | Mended |
| A new rule in front of one with the same names is refused, since names are claimed in order | Sound job refused | Open |
| Two keys that differ only in brackets get one name from the planner | Sound job refused | [Mended](bugs/keys-that-differ-in-brackets.md) |

A generator draws each part by itself, so it never says one thing twice. That is where the worst bug was. The operators for as-of and left joins gave no wrong row in any trial.

## Debezium

This was tried with messages made by hand, after reading the code, and not with the real connector. Both bugs have been mended, and the same trials now pass.

| found | cause |
| --- | --- |
| A table went live from an export, and its topic had an old truncation. Every row was then missing from the as-of join, for good | An export's rows have no `lsn`, so the truncation deleted them, at the export's time. That outranked the older inserts which followed |
| With no schemas, `CREDIT NUMERIC(12, 2)` in the list of columns matched no field, so a text column got `"AeJA"` | PostgreSQL folds that name to lower case, and Tarn took it as written |

## An upgrade was undone

In round 91002 the old leader and the new coordinator on its host were killed just as the job stopped for an upgrade, and then the new leader too. The rig restarted them all, as systemd would.
The old coordinator found the job `reshaping`, and took it back, which is the way out of an upgrade that fails there. Six new processes then exited with code 78, which the checker counts as a breach of P40.
`tarn upgrade` said to run it again, the second run worked, and the output was right. The checker was left as strict as it was.

An old process cannot tell a restart from an operator who means to go back. So it now needs `--downgrade` there, as other logic already did: only the parallelism had differed, and that was no conflict.
After a plain stop, or once the new version has failed, the old one still comes back unasked.

## An upgrade during a first start

In round 7100 the upgrade began 15 ms after the job's first start. The new processes found no record, and so took themselves for the first version, which may have `--upgrade` too.
Two found the folders of killed workers free, dialed the old coordinator, and were refused. The other four gave up on their ports and folders ten seconds later.

| option | verdict |
| --- | --- |
| A process with `--upgrade` always waits for a record | No job that has the flag from the start would begin, as under Kubernetes |
| A refused worker starts over as a successor | It has taken the old worker's folder and port by then, and the coordinators would still race |
| **Go by the coordinators' notices, which now name their plan** | Chosen. A worker waits for a record, or for a live coordinator of its own version. A coordinator waits a second for any other to show, and then half a minute for that one's record |

On crowded cores the test of that found a second refusal. A job counts as started a moment before its leader has written the checkpoints' marker, and a successor that looked just then took the folder for another. It now waits up to 15 s for the marker, if the job has no checkpoint yet.

The half minute ends, since the first version may never start and the second be its fix. A first start with the flag now takes a second longer. Two versions that start within a moment, both with the flag, still race.

## Tests that others changed

| test | second reading |
| --- | --- |
| `a_worker_that_comes_straight_back_waits_for_primaries_…` | As strict. It pins a wait that has been made longer on purpose, and still fails if that is shorter or never ends |
| `the_connections_of_a_burst_of_calls_are_closed` | As strict. It still opens twenty connections, and allows five to stay |
