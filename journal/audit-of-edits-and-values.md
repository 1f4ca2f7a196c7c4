# Checking upgrades, readers and values

This checked [waiting rows](waiting-rows.md) and [the one reader](one-reader.md) at 28064712, with real processes and the embedded log.

## What broke

| id | bug | new since f3504233 |
| --- | --- | --- |
| [upgrades-701](bugs/upgrades-701-rules-with-one-window-swap-their-state.md) | Rules with one window lose their open windows when they change places | No |
| [upgrades-702](bugs/upgrades-702-a-rounded-cast-replaces-an-exact-one.md) | A rounded cast and an exact one share a value | Yes |
| [upgrades-703](bugs/upgrades-703-an-unchanged-script-has-new-hints.md) | An unchanged script seems to have new hints | Yes |
| [upgrades-704](bugs/upgrades-704-a-number-of-numpys-before-its-import.md) | A stored number of NumPy's needs its import | Yes |
| [upgrades-705](bugs/upgrades-705-a-time-without-seconds.md) | A time without seconds cannot be cast | Yes |
| [upgrades-706](bugs/upgrades-706-two-spellings-have-two-orders.md) | Two spellings of a key's field have two orders | Yes |
| [upgrades-707](bugs/upgrades-707-rules-with-the-clock-take-more-stages.md) | Rules that read the clock take more stages | Yes |

## What held

- 21 random SQL jobs of the oracles read half of their input under f3504233, were stopped, and read the rest under this build, some at another parallelism. Their 5,738 rows were those of a run that never stopped.
- So were those of 12 of 13 rules written by hand, on three sets of input. They had draws, large columns, guarded keys, sessions, a union and all kinds of join. Only one left join differed. In the rows that were looked at, f3504233 had failed by [sql-504](bugs/sql-504-a-guard-covered-one-key.md).
- A Python job had records waiting in a sort, `rolling`, an as-of join, a left join, a window and a session, and had three stages of features. It went on from f3504233 with the same 106 results after a stop, with a new parallelism, and from a savepoint.
- Five rules with different conditions and the same names were shuffled four times, the first as they left f3504233. Workers were killed before each of the other three. All 130 rows were right.
- SQL's live reader took 28 of 57 unusual values, and a backfill gave the same for each of those. Python's live reader and its backfill agreed on 15 messages.

Two lesser things showed. Both Python readers leave another spelling unmatched in a class within itself, and in a union of a class with a list and a text. And a `Sum` of NumPy's booleans after a `key_by` is now a float, where it was an integer.

## A second reading of three changed tests

| test | verdict |
| --- | --- |
| `test_a_rule_can_be_added_in_front_of_another_with_the_same_names` | Its heir asks for more, but **has lost the old case**. The old rules had the same rows and different aggregates, and the new have different rows and the same aggregate. The old case passes on real processes, and should be added again |
| `test_just_the_valid_objects_are_read_and_as_python_reads_them` | As strict. It has the same messages, and exact counts and values. A message that has only `x` is now a dead letter whether it is valid or not, so only those with other fields still check how that value is skipped |
| The tests of clients-603 and 604 | Stricter. Both old inputs are kept, and must now pass |

## Not tried

- Avro's field types in SQL, and Protobuf's widths, against a registry.
- Damaged Parquet files, and Spark's old calendar.
- Discards of Python's `rolling` and `join_as_of` with a failure during the upgrade.
- Hints under Python 3.12 to 3.14. An alias from a `type` statement is now resolved, which may change an unchanged script's plan as in upgrades-703.
- A `cached_property` in state whose code an upgrade changes, and edits of a savepoint that has NumPy's numbers.
