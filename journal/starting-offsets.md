# Where a new source starts

A job that takes over from another system must start at the latest offsets, a time or a consumer group's offsets. All
three move: messages arrive, and Tarn itself commits offsets under a group that may be the same one.

A source already logs where each partition starts, as a decision. That is not enough here. A rollback replays only through
the last commit, so a job that has committed nothing asks again, and "latest" then skips whatever came in between.

| option | why not |
| --- | --- |
| Ask whenever a task has no offset for a partition | It skips input after such a rollback, and the start of every partition that is added later |
| Ask only if the task has no offsets at all | The same after a rollback. And a task that had no partition cannot tell that its first is new |
| Keep the offsets with Kafka's pins | The launcher's log would need a second mechanism, and `tarn recover` allows for the pins being lost |
| Have the leader put them in the assignment | It would wait for the input to exist before it could lead, and every worker would be sent every offset |
| **A record of their own in the control store, written once by compare-and-swap** | Chosen |

These were reasoned about, and only the last was built. The first task to need the offsets looks up all partitions and
stores them; any other that raced it takes the stored ones. A takeover reads the record only for a partition that it has no offset in.

- The record's name has the generation in which the source began, which each task keeps in its memo. So an upgrade keeps the
  record, and `Job::discard` leads to a new one.
- `Earliest` is recorded too, as an empty list. That looked needless at first. Without it, a restart with `Latest` takes a
  partition that was added meanwhile for a new source's, and skips it.
- `Latest` is the last stable offset, so a source never starts inside a transaction that is still open.

`crates/tarn-cli/tests/cli/messages.rs` has these cases, with a real broker.
