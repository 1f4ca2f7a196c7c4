# A changelog's key in two partitions

**The problem.** In an earlier trial, 100 cards were written to a compacted topic as "open" by librdkafka's default partitioner, and a second
later as "blocked" by Java's. After the load, 28 to 38 were "open" (four runs). Entries were applied as they arrived. More partitions do the same to a topic.

**The rule.** Within a partition the last entry wins, since producers' clocks differ and compaction goes by offsets. Between partitions, the one with
the key's highest timestamp wins. The first guess was to compare each entry with the last one applied. With timestamps 10 and then 5 in one partition, and 7 in another, that
depends on the race, and copies of broadcast state would differ. So a key keeps the *highest* stamp of the winning partition, and a property test compares every order with that model.

Equal timestamps first went by the partition's number. An old test failed at once: a test run's clock stands still, and a rescale moves a key to
another partition. They now go by the offset first.

| where the stamp is kept | why not, or why |
| --- | --- |
| In the table's value | Every stored table, shape and `Job::migrate` would change |
| In a stage of its own before the table | It would show in the status, and need discarding with the table. Before broadcast state it needs a task of its own, which loses the order between rules and records from one topic |
| In a row of its own, in the table's stage | One more small row for each key, which only changes touch. Stored tables open as they are. **Built** |

A key of a table from stored format 19 has no stamp, so its next entry wins, as it did then.

**How it travels.** Only the edges that lead from sources to a changelog, through no stage with state, put a stamp in front of each record. Within a task it is found by
the record's mention of its key, so only a lookup has to keep it. After a stateful stage timestamps must not decide: a count that one task gives in order would lose to its own earlier value.
Two topics are not compared either, since one may be a snapshot that was written later than the changes that follow it.

**Deletions** keep their stamp, or an older value would bring the key back. To keep it for ever would grow without bound. Kafka keeps tombstones for a day,
but each costs a timer in memory here, and a thousand deletions a second would make 86 million. So it is an hour from when the deletion was read, and never less than the load takes.
