# Swapping a model

## The problem

In a trial of 519d9e4a as a fraud team would use it, a killed worker cost 0.3 s and a new model file 12.5 s. The file is part of a job's identity, so a new one took an upgrade, which stops every task and empties every cache.
The trial's way around that was to broadcast the file's name and keep a cache out of the checks' sight. It worked, but nothing checked the file, no standby had loaded it, and the manual forbids it.

Only the chosen design was built. The others were turned down by reasoning, and have no figures.

## Where the switch is decided

| option | why not, or what it costs |
| --- | --- |
| A faster upgrade | [Done too](forms.md), but it still restarts every process and pauses every task |
| Broadcast the file as state | Each task would hold and checkpoint a copy, and load it in a step |
| A tick in the job's record, from which all tasks use the new version | One version for each record through all stages. But it is a new rule of the protocol, and a task that has not loaded the file by then must wait |
| An edit of each task's state | It needs a checkpoint for each switch, a row in every task, and a meaning for that row in each reshaping and savepoint |
| **Each step's version is one of its decisions** | Two stages may see different versions for one record, for a moment |

The version goes in front of a step's answers, as a fetched schema does. It is logged when it changes, and in the first step after each cut and each takeover, since every replay starts at such a step.
So no state and no meta has it, the protocol does not know of it, and the simulator needed no change. A job with no named model logs nothing more.

The job's own file is logged as no digest at all. So code with a corrected file can replay the log, as fixed code must be able to.

Correctness rests on that log, and on each file's staying in the store under its digest. All the rest only keeps steps from waiting: a replay that meets a version which its worker lacks has it loaded, and waits.

## Who is told what

The choices are in a record of their own in the control store, which is backed up with the others. The leader sends them to each member until it confirms, and a worker takes no live step before it has.
Otherwise one that had read them just before a switch, and joined just after, would score with the old version after the command had said `done`.
The first version asked that only of a new process. A worker that was paused during a switch came back, took over before it had loaded the file, and scored six records with the old one.
So an eviction now ends a worker's confirmation, and only an order of a later epoch renews it.

Nothing of a request is stored until every worker has loaded the file, so a new leader has nothing to resume. The command uploads again.

- **One worker tries the file first.** A loader that crashes on it would otherwise take every copy of every task at once, again and again. It gets a second trial, since the first death may have had another cause.
- **A choice names the job's own file too.** So an upgrade that brings a new file wins over an earlier `model set`, one that changes only code does not undo it, and a revert finds the old choice again.
- **Replaced versions stay loaded for two checkpoints,** after which no replay starts from before the switch.
- **Spot checks forget their waiting trials at a switch,** or they would call the stage unrepeatable.
- **A lookup's `ask` may not read a model.** It is called again after a takeover, outside the step that logged the version.
- **Files are never removed.** Savepoints in the making, backups and reverts can all name one, and they are small beside state.
- **A Python version that is set is not frozen** out of the garbage collector's sight, as the job's own is. A frozen one with cycles could never be freed.

## What was measured

A Python job had 8,000,000 keys on two workers, and a probe came every 50 ms. Its model was switched six times, between a file of 50 MB and one of three bytes. The loader only read the file.
The worst wait from a probe's sending to its stage was 7 ms, in one run on four crowded cores. The command took 1.0 to 1.6 s for the large file, and 0.14 s for the small one.

`python/tests/test_model_set.py` scores each verdict again with the version that it names, and adds the scores up against each key's state. A worker, all workers and the leader are each killed while a file loads, and just after a switch.

## What is left

A loader that holds Python's lock stalls its worker's steps. Loading in another process would not help, since the objects must end up in this one.
