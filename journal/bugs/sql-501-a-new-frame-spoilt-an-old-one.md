# sql-501: a new column with `OVER` made an old one miss the rows that waited

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** The old sums were 100, 100, 100, 100, 200, 300, for 100 to 600.

**Cause.** The new version computed their common argument before the old sort, and looked for it in rows that had been stored without.

**Fix.** What has been computed is forgotten at each sort and join, and computed again after it.

**Cost.** An argument that two sorts share is computed twice.

**Test.** The [oracle of upgrades](../waiting-rows.md#the-oracle), by `add_a_frame`.
