# audit-52: a leader that alone could not reach the checkpoint store kept the lead

It broke P21, which has a spare replace a leader that is cut off. While it lasted nothing was trimmed, against P32. No output was wrong or late.

**Showed.** In seed 31710 of `--doubly --only 'leader is cut from (etcd|S3|PostgreSQL|Kafka)' --set tables=true`, with three storms, the leader's host was cut from S3.
Every worker and both spares could reach it. `tarn checkpoint` did not end in 120 s, until the cut was healed. In the simulator a stop never ended either.

**Cause.** Since the fix of [known-1](known-1-lost-object.md), the leader looks for a checkpoint's files before it counts. `chores::inspect` tries for ever, and
nothing made that leader give way. Its record does not lapse, since every cut writes it.

**Fix.** A spare that has heard for ten silences that every part is uploaded inspects the checkpoint itself. Twenty silences after the store has answered, it bids, if the
checkpoint is still uncounted, it hears every member, and the control store has not lately failed it. As leader it inspects the checkpoint again, and counts it or gives it up.
Each such change of leader needs a store that has answered a spare and not the leader, so there is none while no coordinator can reach the store.

The spare's inspection is the leader's, with the backup of the record. Were it only to read, a store that takes no backup would have the coordinators depose each other for ever.
Its backup is like a deposed leader's late one: it names a whole checkpoint, and sorts before any that follows. A spare inspects only a store that it knows to be the job's.

**Test.** The simulator's inspection is now a call to its store, and a job with a fault that never ends must go on completing checkpoints. The last six
scenarios of `stores.rs` have the leader alone cut off, a stop and an upgrade, an outage for all, and the cases in which a spare must not bid.
The case that first showed it with real processes, `leader_without_checkpoints.py`, passed and has been removed. With the leader's host cut from S3 and a silence of a second,
`tarn upgrade` ended in 41 s and `tarn stop` in 32 s.

**Cost.** The checkpoint is 30 silences late, 15 s by default, and two inspections. If that is a stopping point, or a new version's first, output waits as long. Each spare repeats an
inspection that has taken the leader over ten silences. A leader that finds the store again over twenty silences after a spare is replaced, though it need not have been.

**Checked.** An independent review found that the first fix let a spare keep its answer when it won. A checkpoint could then count, and the one before be removed, on a look of any age.
The new leader now looks again, which `no_checkpoint_counts_on_the_look_that_its_leader_took_as_a_spare` shows; it fails without that. The rest is by reading. A spare of another version never inspects.
A late backup sorts before those of later checkpoints and rollbacks, and pruning leaves the newest. But a rollback may go without its backup if the store is full, and a leader went on trying to back up the
checkpoint that it had undone. It now stops, as a spare does. `leaders.rs` tests that with real processes, and a spare's inspection too. A write that is already under way can still arrive.
