# A shadow made the job's writes again

**Found by** a reading of the manual against the code, at f3504233.

**Showed.** A shadow charged every card a second time, under keys of its own.

**Cause.** Only a backfill asked before it wrote.

**Fix.** A shadow stops at its first write, unless `--allow-writes` names the lookup. Consent that is given at the import is stored, since a job that was renamed through a savepoint counts as a shadow for good. Shadows of format 28 and earlier keep their writes.

**Cost.** A renamed job needs the flag too, and needs it again for a lookup that it gains later.

**Tests.** `crates/tarn/tests/bank`, and `python/tests/test_owners_of_writes.py`.
