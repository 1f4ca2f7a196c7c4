# Correcting and erasing a key

## The problem

In a trial of 72ae7e51 as a fraud team would use it, one card could not be corrected in `rolling` at all, and in `process` only by a command topic with code for each stage.
A card number that had been cleared in that way was still readable in the checkpoint after three more checkpoints and a stop. Since then state has moved into immutable files
that standbys, local copies and checkpoints share, and an idle job never replaces those.

Only the chosen design was built. The other options below were turned down by reasoning, and have no figures.

## Getting the edit into the log

| option | why not, or what it costs |
| --- | --- |
| A hidden source of commands, with a channel to every keyed task | Every job would have more tasks and channels, and every plan would change |
| The edit in the control record | The key would be in etcd's history and in the record's backups, and the protocol would change |
| The whole edit as a step's decision | One checkpoint quicker. But the key that is being erased would be written to the ledger, and Kafka cannot be told to drop its newest segment |
| **Stage it in a row; once a checkpoint has that row, log only its id** | Two checkpoints for each edit |

Every replay starts from the last checkpoint or a later cut, so it finds the staged edit. Staging is therefore not logged. It still takes an empty step, because a primary that trades places
must have just what its standby has unless it has stepped.

The step replaces the staged edit by a receipt, in the same state. So the receipt is there exactly if the changes are, whatever has failed, and the leader needs no memory: it only asks again.
The first request changes nothing and is given the id, or else a lost first answer would make two edits.

A task's decisions are opaque to `tarn-protocol`, so that crate and the simulator are unchanged. No record does more work. A step tests one `Option` three times, and a `reorder` tests one empty list.

## When is it done?

The first idea was the embargo that queries use: a complete cut. But a job that has failed rolls back only as far as committed output requires, and `tarn recover` not at all. An edit has no output, so either would undo it.
A checkpoint is the only point that nothing undoes, under both finalities.

The receipt has its step's tick. A primary that a record names descends from that record's checkpoint. So if that primary's receipt is older than that checkpoint, the checkpoint has it. The leader need not follow takeovers at all.

## Finding a key's rows

Rows are in order of hash, so nothing lists those of one key. A scan would find them, but takes minutes for a large spilled task, and would have to be part of a step.
It turned out that every window, bucket of a join and waiting record has a timer that names its row. The timers must be searched anyway, since they hold the key. So each operator searches its timers, which are in memory, and removes what they name.

Three things were not obvious.

- A run of timers keeps the bytes of those that have fired. A run is replaced even if the key is only there.
- A `reorder` knows how many shelves a key has, but not their numbers, and a mistaken number may be 2^40 ahead. It tries numbers until 65,536 in a row are missing, and only then scans.
- An imported collection is in no task's catalog until it is opened. So the leader also sends the names that the job declares.

## Getting it off the disks

| option | why not, or what it costs |
| --- | --- |
| Wait for compaction | No bound on an idle job |
| Fold only the ranges of the key's rows | The rows of windows that closed long ago are in unknown ranges. And a run's file stays until all its ranges are folded |
| Rewrite only the key's tasks | After a change of parallelism another task's files have the key, under a deletion |
| Search each file for the key's bytes, and rewrite those that have them | It would spare uploads, but not for small numbers as keys, and would silently fail if files were ever compressed |
| A key of encryption for each of the job's keys | It would cost every record |
| **Every task replaces all its files** | The whole state is written, uploaded and copied once for each command. So a command takes many keys, and `--state-only` puts the rewrite off |

A state in memory is rewritten by one sweep. A spilled one folds once round the hashes. But a merge of runs meanwhile copies stale rows into a file that also covers hashes which are already folded, so the count starts again at such a merge.

Being clean is a property of files, and not of the log: a standby that takes over may have old ones. So it is not logged, and any change of epoch makes the leader ask every primary again.

Many things can hold a file: a snapshot in transit, a refill's scan, an upload, a local copy. Reasoning about each would break with the next one. So the worker lists its folder, and the leader waits until no file that later snapshots do not name has been in every listing.

## Figures

One run each, on four cores of a machine whose load was over 100, with three workers and the embedded log.

| case | time |
| --- | --- |
| `tarn state set`, almost no state | 0.8 s |
| `tarn erase --all-stages`, 377 MB of checkpoint, 128 MiB of memory for each worker; a key in 3 files, and one in 48 | 4.2 s and 7.2 s, after which no file had the key |

## What the tests found

- A table's row holds an `Option`, and the first version stored the bare value. The command said "done", and the key's next record failed the job. So the test of each part reads it back through a record, and not only through `tarn state`.
- The first search of the launcher's whole folder found the key in the embedded log. It was in the output: a sink gives each message its record's key. That is the user's to delete, and the manual says so.
- "Every row has a timer" was wrong once. A savepoint takes a block of sliding windows apart into single rows, and only the first has a timer. An erasure in a job that had started from one left the others, and a search of the files showed it. The whole block's single rows now go.
- Serde and msgspec both pass over a misspelt field, and Python's state has a default for every field. So `{"blocked": false}` would have silently reset a card's count. Both are refused.
