# A way out of every failure

## The problem

A failed job could not be stopped, and only a stopped job took other code. So one undecodable message in the job that
`tarn new` writes cost all its state: the error said to add dead letters, and the job with dead letters was refused. A replay
that differed, or an input topic that was created again, left no version that would start. `crates/tarn-cli/tests/cli/resuming.rs`
has each case. The options below were weighed on paper; only the chosen ones were built, and nothing was timed.

## Fixed code

Rule 12 already checks a replay step by step, so other code need only give the checkpoint and the ledger the same meaning.

| option | verdict |
| --- | --- |
| Replay with the old code, stop, and reshape | Needs the old binary, which is the one that fails |
| Translate stream numbers in frames and checksums | A table for each pair of versions, on the path of every step |
| Keep the numbers, and refuse a plan that would move them | **Chosen.** Dead letters take the last stream number, tables count down from the top, and state already went by name |

The new code takes no live step until it has a checkpoint of its own. Otherwise a new sink could commit a dead letter, and
the old code, which would neither fence that sink nor read its frontier, could never come back. The price is one checkpoint before
new input is read.

## Giving up the replay

| option | verdict |
| --- | --- |
| Replay without the check | A step that differs may make another number of frames, and every later step's inputs are counted in frames |
| Replay up to the first step that differs | Repeats less when a stage rarely differs, and nothing less for a hash set's order or lost input. It needs a trial replay before the losses can be shown |
| Start a new instance from the checkpoint | Fresh topics for free, but checkpoints, claims and lookups' ids all go by the instance |
| Roll back to the checkpoint, read no ledger, and count sinks afresh | **Chosen** |

A checkpoint holds output that was not yet committed, and may have been since. Each sink reads the store's count once more,
drops what that covers, and renumbers the rest from zero. It commits nothing until the new checkpoint is complete, so a failure
meanwhile finds the old count as it was.

Kafka's pins are cached by every process, on the ground that they never change. Rather than invalidate them, a waiver or a
reshaping starts a new generation of pins, into which the leader copies all that were not given up.

Consent is a hash of the failure and the losses, and the leader works both out again before it acts. So it keeps nothing between
the two requests, and another leader can take the second.

## What is left

- The losses name every output stream, because the plan does not say which streams a task writes.
- If a transaction was torn just before a waiver, the part that was committed is written again. It is among what "may be repeated".
- Working out the losses opens every sink, and must end within 12 s. That has been tried on small jobs only.
- The simulator has scenarios for both ways out, but its random runs draw neither.
