# Pruning checkpoints without a lock

**Problem.** Incremental checkpoints share files, and the coordinator removes old ones while workers upload new ones. A
deposed coordinator may prune late, a zombie may still upload, a replaced primary finishes its part, and a checkpoint may be given up. An
uploader must never count on a file that a pruning may remove.

| option | why not |
| --- | --- |
| Name files by content, and remove those that no part lists | A part that is not written yet lists nothing. Checking again after writing it only narrows the race |
| Keep files for a grace period | Trusts clocks, and a pause can outlast any period |
| Each checkpoint owns its files, copied by the store from the one before | Plainly safe, but S3 would copy the whole state every 30 s |
| A state reuses whatever it once uploaded or downloaded | In between, another primary's checkpoint may have completed without those files, and they are pruned |
| Share objects only within an epoch | Our first rule. Every change of assignment had S3 copy every task's files: with 8 GB of state, the checkpoint after one kill took 54 s |
| Share them only within an incarnation | Our second. A restored state still had every file copied, and it rules out [chains](chained-checkpoints.md) |
| Build on the last checkpoint that the worker has heard of | It can learn a checkpoint's tick from a frame before it reads that the one before has completed. Pruning for that one then takes its files |
| The same, but report the base, and have the leader refuse a part whose base is stale | Safe, but it adds to every report, and a race then costs a whole checkpoint |

**Chosen: a part names only objects that its base names, or that are newer than its base.** The *base* is the last checkpoint that completes before this one.
Pruning for a complete checkpoint removes the older objects that none of its parts names. Go back from base to base: every complete checkpoint since an object was
made names it, so no pruning removes it, however late. A checkpoint that is given up is nobody's base and is never pruned for, so its uploads are only litter.

**The base is told, and never guessed.** The record lists one checkpoint as being uploaded, from when its cut is complete, and beside it the last complete one.
No other can complete in between. So an upload waits until its worker has read that record, while its snapshot is being written. That holds for a replaced primary too,
since uploads belong to the worker. Nothing is reported and nothing is refused. The price is that a small part no longer goes up while its cut completes.

Three details follow.

- A chained part *reserves* names for the files that go up in the background, which counts as naming them. Otherwise the next pruning would take them.
- A part is made once, and only its last write is repeated. A write that seemed to fail may land late, and must not bring another list of objects.
- Pruning reads every part of the checkpoint, and not only that of a file's own task, since an upgrade may renumber tasks. If one cannot be read it removes no file.

## Evidence

In the simulator, a part is lost once the store is pruned for any checkpoint between it and its base. The sabotage `KnownBase` takes the base from whatever
record the worker has at the cut. Four seeds in 3,000 then halt, since a rollback finds its checkpoint gone.

`tests/state/chains.rs` runs real states against a real store through trades, copies, returns, rollbacks, late uploads, half-sent files and late prunings, and restores the last
complete checkpoint after every move. Its sabotage uploads on the base before the true one, and a restore then finds an object missing.

Our first scenario for the second rule passed with the rule removed: it used a restored state, which has no uploads of its own
to count on. `a_state_that_is_primary_for_a_second_time_…` is the one that fails without it.
