# Stopping, so that other code can go on

**The problem.** A checkpoint is right only together with its tails and the ledger after it, and both mean something
only to the tasks that made them. New code must not replay them, and tasks of another parallelism could not. The options
below were weighed beforehand, and only the last was built.

| option | why not |
| --- | --- |
| Deal the frames in flight out anew | They are encoded by the old code's types, and the ledger would still hold decisions behind committed output |
| Send an end mark down every channel | One more thing for takeovers to log and replay, on as many channels as there are pairs of tasks |
| Hold the sources, and wait for a cut with nothing in flight | Chosen. A cut already records its tails, so a task only has to say that they are empty |

**Nothing in the stores changes hands.** A new instance would have needed new topics, claims and fences. Instead the
assignment notes the epoch of the change. A sink takes a position with an earlier frontier for zero, and rule 10 already
hides the old job's steps behind the new one's seals.

**The new job takes no step until it has a checkpoint of its own.** That costs an upload before the first output. In
return, dealing out state need not be repeatable, and a migration that fails leaves the stopping point for the old code.

**No key groups.** Keys go to tasks by a remainder, so a new task reads those old ones whose index agrees with its own by
the greatest common divisor of the two parallelisms. Doubling reads one each. Going from 4 to 5 reads all four, five
times over: simple, and wasteful for a large state.

[Upgrades](upgrades.md) have since stopped dealing out the rows that keep their owner.

**Measured**, on a shared 32-core Xeon VM that was heavily overloaded. With Kestrel's state spilled to disk (32 MiB for
each of four workers), going from 4 to 6 took 0.8 s to stop and 1.3 s to reshape, by the launcher's messages. Nothing
larger than 200 MB of checkpoint has been tried.

**What the simulator found.** One seed in 10,000 had a worker sleep while the job stopped, changed, and changed back. It
woke to an assignment with no tasks, still holding a standby, and panicked. A worker now gives up every role when it
sees that the job was reshaped. Without the wait for an empty cut, seeds fail, as `tarn-sim without RestBeforeStop` shows.
