# A failure has a cause, and nothing reads its words

**Problem.** At f3504233 a job's failure was one English string, and seven places parsed it. They decided whether `tarn recover` is allowed while a job reshapes, which task's state it gives up,
whether the ledger can be trusted, whether tombstones were missed, which remedy the status names, and whether a source waits for a checkpoint before it fails. One took a task's number out of a sentence.
Rewording a message could therefore change what a recovery gives up, and no compiler would notice. Two of the checks searched the whole message, which may quote a user's record. No wrong answer was seen, so this was found by reading.

**Choice.** `tarn_protocol::Halt` has a `Cause` and a message. The cause is set where the failure arises, and passes through the connectors' `Error::Fatal`, `persist`, the driver, the worker's report and the control record.
A `String` converts to a `Halt` with `Cause::Other`. Nothing converts the other way, so the compiler listed each place where a cause would have been dropped. No message has changed.

## How a store's error carries it

| option | why not |
| --- | --- |
| A new variant beside `Error::Fatal` | It is the smallest edit. But 25 places match `Fatal(_)`, and most retry anything else, so one that was missed would retry a loss for ever, and compile |
| A second `persist` that keeps the cause | A caller of the first would lose the cause without a sign |
| **`Fatal(Halt)`** | It changed one word in over a hundred lines |

## How it is stored

| option | why not |
| --- | --- |
| Store only the message, and sort it as the record is read | The parsing would only have moved |
| Two fields, in a new stored format | It is the plainest. But a later format opens only a stopped job, so a job that had failed under format 28 would need its old build to recover |
| A third variant of the stored `Option` | An earlier build would call such a record damaged, just when someone goes back to it after a failed upgrade |
| **The same string, with a separator and the cause's name at its end** | An earlier build shows that name after the message |

The layout is unchanged, so the stored format and the link version are too. Every new halt has a name at its end, and the last separator counts, so a quoted record cannot pose as a cause.
A message without a name is an earlier build's. `migration/halts.rs` sorts it by frozen copies of that build's words, and is the only code that reads a halt's message.

## Old launchers and old formats

`tarn upgrade` used to make up for a launcher of dd40b911, by reading a worker's folder and variables from `/proc` and rewriting the command's paths. That code is gone. An upgrade to other code under such a launcher is now refused, and says to run `tarn stop`.

Whole layouts that have gone are in `migration/`, and RocksDB's tables are read in `tarn-state`'s `migrate`. About thirty readers elsewhere still accept an older form of their own type, mostly one that ends a field early, and each says "stored format" in a comment.
Those were not moved. Some read Kafka's records and savepoints, which no migration rewrites. For the rest, the reshaping would have to rewrite every row and meta, which would make an upgrade's pause grow with the state.

## What is left

Two other errors are still told apart by their text: a damaged file in `tarn-state`, and etcd's refusal of a login. Neither decides what a recovery gives up.

**Tests.** `halt.rs` pins each cause's stored name, and `migration/tests.rs` has each kind of earlier message. The tests of `tarn recover` are unchanged.
