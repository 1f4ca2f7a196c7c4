# admin-1: `--from` does not notice that PostgreSQL has lost rows

**Found** by the test of the operator's tools at dd40b911.

**Showed.** After a restore and a start from a newer savepoint, the table had rows 1, 2, 5 and 6.

**Cause.** The made-up job of an import has no sinks, so nothing was compared.

**Fix.** A savepoint has the count of each task that writes a table. Going back and moving compare those before they ask, and `--yes` does not consent to a loss.

**Cost and limits.** Streams are not compared, nor are savepoints of earlier releases, nor a task that had written nothing since the last upgrade or waiver.

**Tests.** `so_is_one_from_before_a_savepoint`.
