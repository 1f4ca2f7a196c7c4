# One history for each output

**The problem.** Ownership was decided by the control store alone, and an operator can make two of those. At `35d65e0`, a job started
in two folders wrote everything twice. A copy of a folder, run beside the original, doubled some outputs and lost others. A restored
folder was refused only while its epoch was below the one in the output; each refused start raised it, so the third got through.
`crates/tarn-cli/tests/cli/histories.rs` has six such cases, and all failed at that commit.

The output store is the only thing that all copies share, so it has to choose between them.

## Options

None of these was measured; they differ in what they let through.

| design | why not |
| --- | --- |
| Compare epochs with the one in the sinks' positions, as before | Two copies count the same epochs, and failed starts raise them |
| Put a random token in each sink's position | A copy must write every position before the original's next commit, and a sink that commits with plain appends has nowhere to write without output |
| A lease in the output store, which expires | It would rest on clocks, and every restart would wait for it |
| A chain of tokens, one for each rollback | A copy of a *running* job has the newest token, so it is let in, fences the original, and may then find that its checkpoint has been pruned. Both are dead |
| **A compare-and-swap register that names the latest record, renewed as the job runs** | Chosen |

## The choice

The *claim* is a leader's id and a record's version. Every copy is led by a new coordinator with a random id, so a record's
ancestry is only the list of where each earlier leader stopped. A record may replace the claim only if it descends from it.

- A rollback claims before it fences. A sink reads the claim after it has fenced, where it already read the control store.
  So either the old history's sink sees the new claim, or the new history fences it.
- The leader renews the claim twice in a `silence`, and always before it trims the ledger or prunes checkpoints. So whichever copy
  is let in can still roll back.
- `tarn run` and every coordinator look at the claim before they store anything, so a stale copy is normally refused with nothing changed.
- Two jobs that were started afresh have separate claims. The first to have pinned the output owns it, whether or not it has written.

A copy that starts before the original's next renewal, as when the original is paused or dead, is a rightful successor. It takes over,
and the original fails with an error when it wakes.

## What nearly went wrong

Until the original finds out, it goes on writing to the ledger, and may even have a takeover. Its incarnations would then be the same
numbers as the copy's, or higher, and the ledger's reader takes the highest. So a rollback skips 1,000 epochs, and a history may
go no more than 1,000 past its last claim. A first version skipped only after a rollback that had finished, which left out a copy
made during one.

## The price

One more topic, or table. Four small appends a second. A sink's open makes one more replicated write, which lengthens a takeover by about
that much, and needs the claim's partition to have a leader. A job that has been started once and has written nothing can no longer be
replaced by a fresh one without deleting its claim.

## A trial copy

**The problem.** An earlier trial as a user stopped a job, copied its folder, and ran the copy with another output topic. Rule 13 held: the copy took the
claim, and the original was refused for good. But the user had wanted a shadow, and the input that the copy read never reached the real output.

| option | why not |
| --- | --- |
| Let the copy become a job of its own | It needs new ledger topics, positions and checkpoints under another instance. That is a savepoint, and a feature of its own |
| Have any job that drops an output declare it, as with `Job::discard` | It needs no guess about copies, but refuses upgrades that run today, and a copy that only adds an output still takes over |
| Refuse every copy | Moving a job and restoring a backup are copies too |
| Refuse a copy whose outputs differ | Chosen. A move seldom changes outputs, and can do so one step later |

To the stores a copy is the original, so the record notes where the job ran: the launcher's folder, by path, inode and creation time, and etcd's addresses. The
host's name was left out, because a container has a new one at each start and could then never change an output. A wrong "moved" costs one start with the former
outputs. A wrong "not moved", as in a clone of a whole machine, is the old behaviour.

A neighbouring case has the same table names in another database. The copy claimed Kafka first and was then refused by PostgreSQL, which left neither able to run. So a job that
has moved rehearses its claim on the database first. An upgrade does the same, which refuses a first table while the old version still runs.
