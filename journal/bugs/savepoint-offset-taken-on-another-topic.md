# A savepoint's offset was taken on another topic

**Showed.** By reading. A job that started from a savepoint on another Kafka, or on a topic that had been created again, skipped that topic's first messages. That needed a partition whose last read message could not be compared:
either nothing had been read, or retention had removed that offset.

**Cause.** The check was the one that a running job makes, which gives a removed message the benefit of the doubt. A running job may do that, since it has pinned the topic's id. A savepoint had no id.

| option | outcome |
| --- | --- |
| Look up the message before an unread offset, and save it | Leaves out quiet partitions, whose messages retention has removed |
| Always demand the message | Refuses every shadow of a job with one quiet partition |
| **Save the topic's id, and demand the message in any other topic** | Chosen |

An earlier savepoint has no id, so every topic counts as another for it. `--start-at saved` says that the operator knows better.

**Test.** `an_offset_whose_message_retention_has_removed_holds_only_in_the_same_topic`, in `crates/tarn-cli/tests/cli/savepoints.rs`.
