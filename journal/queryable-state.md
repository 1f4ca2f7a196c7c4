# Showing a key's state

People want to ask a running job what it holds for one card. Standbys have every key as of the last complete cut, so they
seemed able to answer for nothing. Two things were in the way. Nothing here was timed: the machine was far too busy.

## A complete cut could be taken back

The first guess was that a complete cut is as good as committed output. It was not. A rollback replayed the ledger through the
highest frontier that *a sink had committed*, and chose afresh after that. A job that seldom writes, such as one that only
raises alerts, could lose every cut since its last checkpoint, with the clock readings, random words and orders of arrival in them.

`crates/tarn-cli/tests/cli/inside.rs` keeps a list of random words for a key, commits nothing, and asks for the list while
workers are killed. With the old target, both of its runs failed: words that had been shown were gone after a rollback.

| option | what it costs |
| --- | --- |
| Say that an answer may be taken back | People would act on a balance that the job later denies |
| Hold the answer until a sink commits past the cut, or a checkpoint does | For a quiet job that is a whole checkpoint interval |
| Have sinks commit an empty transaction at each cut | Five transactions a second for each sink, asked or not |
| **Replay through the last complete cut too** | One more tick in the control record, `least_target`, and nothing until a rollback |

Only the last was built. It asks nothing new of the ledger: a cut completes only once the frontier has passed it, and workers
already treat it as a frontier that they may commit. The tick outlives a second rollback that comes before any new cut.

It is dropped when the job has failed, or is replaced by one with another version or other stages. A fix must be free to change
output that was final but could not be committed, and a longer replay would refuse it. So those are the stated exceptions to the
promise. Other code with the very same plan, started in place of a job that was neither stopped nor failed, does replay through
the cut. If that differs the job fails, and its next start has the shorter replay.

## Reading must not hold up the event loop

A list is a chain of rows, each of which names the next, and any may be on disk. All must be of one cut, while the loop applies
a new cut five times a second.

| option | why not |
| --- | --- |
| Read on the loop | Every task of the worker would wait for the disk, and for the job's own `Serialize` |
| Read on the loop, and start again whenever a row had to be fetched | A round for each element, and a long list might never fit between two cuts |
| Read a snapshot | It writes out all that has changed, to show one key |
| **Lend the state to another thread** | Chosen. The loop already copes with a task whose state is away, being copied |

The loop takes the state back after 400 ms, or at once for a takeover, and the query starts again. The reader holds the lock
only to look in the cache, so taking it back never waits for the disk.

With no standby, the primary lends its state in the same way. That state is ahead of any cut, so the answer is held back until
a complete cut includes every step that the primary had taken.

## State cannot list its rows

So collections must be named with `queryable`: a stage opens them inside a closure, which a standby's worker may never have run.
And a key's windows are found by trying each end between the stage's first and last timer, which its memo now records. Starting
from the watermark would fail just when someone looks, since a job that waits for an empty partition has none.
