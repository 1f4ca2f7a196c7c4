# sql-510: a window's aggregate could get another argument inside an expression

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** After `coalesce(sum(cents), 0)` became `coalesce(sum(cents - fee), 0)`, every open window gave 0.

**Cause.** Only an aggregate that was a whole column with a name was compared.

**Fix.** A new aggregate is a field that open windows [lack](../waiting-rows.md), and may decide neither `HAVING` nor an old column.

**Cost.** A plan has one more hint for each key and aggregate of a window.

**Test.** The [oracle of upgrades](../waiting-rows.md#the-oracle), by `change_an_aggregate`.
