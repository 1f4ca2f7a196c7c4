# tools-7: the `--go-back` of a move serves again

**Found** by the test of savepoints at dd40b911.

**Showed.** After a move, the savepoint was renewed at its URL and etcd was emptied. The id in the settings retired the live run, and the counts were 1, 2, 3, 2, 3.

**Cause.** For an empty control store the id depended on the URL alone.

**Fix.** The id of a move names the run that is retired and the savepoint's checkpoint. A run is retired only once.

**Cost and limits.** An id that dd40b911 offered for a move no longer serves.

**Tests.** The first two tests of `cli/beginnings.rs` keep every consent in a job's command through restarts, an upgrade, a renewed savepoint and two losses of the control store, in a seeded order.
