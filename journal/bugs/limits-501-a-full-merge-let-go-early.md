# limits-501: a merge that held 128 MiB let records go early

**Found by** a test of the system's limits, with real processes, at f3504233.

**Showed.** In a backlog of 5 kB records in 48 partitions, 11,771 of 80,000 counts were wrong.

**Cause.** A partition's lead is counted in records, but a task's lanes were limited in bytes. A full task let its earliest records go, though earlier ones were unread.

**Fix.** No record goes early. Once a task's lanes take a 32nd of the worker's memory, or 16 MiB, they go into pages of state, which can be on disk. Each lane keeps only its first page in memory.

**Test.** `a_merge_lets_no_record_go_early_however_much_it_holds` in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs).

**Cost.** Eight bytes of memory for each held record and about 20 for each held key, which nothing but the sources' lead bounds. Records that are held through a cut are decoded once more.
