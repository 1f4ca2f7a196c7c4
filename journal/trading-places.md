# Giving a restarted worker its share back

## The problem

A worker that restarts at once is the emptiest, so it becomes the standby of the tasks that it used to run. To make it their
primary again, each task first got a third copy, since the old primary had run on past the cut and was of no use as a standby.
So a kill cost two workers' worth of copies for protection, and then one more for balance. With 13 GB in a worker, that third is
minutes of disk. And with only f + 1 hosts there was nowhere to put it: after one kill, a job on two machines ran on one for good.

## Options

1. **Leave the load uneven.** The next failure then hits a worker with twice its share. One run had 11 primaries on a worker
   against a mean of 6, just before its worst wait.
2. **Keep the old primary's state as a leftover, and mend it.** That reads all of it at both ends, works only for states on
   disk, and leaves the task unprotected meanwhile.
3. **Have the primary stand still at a cut.** When that cut is complete it has exactly what its standbys have, so the two can
   trade roles. Nothing is copied, and the task is never a standby short.

We built the third. The first two were not measured against it.

## Why it is safe

The wish to trade is part of the assignment, which does not change within an epoch. The primary takes no step after its first
cut of that epoch, and the coordinator trades only at a complete cut of the same epoch. Any other change of epoch lets the primary
go on, and voids the cuts that it stood at. It keeps each of those cuts as it was *recorded*: consumers acknowledge more
afterwards, and a tail made later would lack frames that their own replay from that cut needs.

A worker may sleep through its time as a standby and wake as the primary again. It is then demoted and promoted in one go.
`crates/tarn-sim/tests/scenarios/trades.rs` has these stories, and 20,000 seeds made 9,523 trades.

## What it costs

The task stands still for as long as a cut takes to complete, but then has nothing to replay. If the control store goes away in
just those milliseconds, the task waits for it, where otherwise it would have run on.
