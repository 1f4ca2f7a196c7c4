# Pruning checkpoints without a lock

**Problem.** Incremental checkpoints share files, and the coordinator removes old ones while workers upload new ones. A
deposed coordinator may prune late, and a zombie may still upload. An uploader must never count on a file that a pruning
may remove. We settled this by argument and scenario tests; nothing here was timed.

| option | why not |
| --- | --- |
| Name files by content, and remove those that no part lists | A part that is not written yet lists nothing. Checking again after writing it only narrows the race |
| Keep files for a grace period | Trusts clocks, and a pause can outlast any period |
| Each checkpoint owns its files, copied by the store from the one before | Plainly safe, but S3 would copy the whole state every 30 s |
| A state reuses whatever it once uploaded or downloaded | In between, another primary's checkpoint may have completed without those files, and they are pruned |

**Chosen: parts share objects only within an incarnation.** Its parts come from one state, and a file that leaves that
never returns. So an object that is older than a complete checkpoint, and not in it, is in no later one. Under a new
incarnation a file gets a new object, copied by the store (a hard link, in a folder), or sent again if the old one has gone.

At first the rule was one epoch, which is simpler to argue. But then every change of assignment had S3 copy every task's
files, and a recovery has a dozen. With 8 GB of state, the checkpoint after one kill took 54 s, and the copies
for a few more filled the store.

Our first scenario for this rule passed with the rule removed: it used a restored state, which has no uploads of its own
to count on. `a_state_that_is_primary_for_a_second_time_…` is the one that fails without it.
