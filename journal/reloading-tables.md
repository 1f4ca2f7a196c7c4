# Loading a table again after a long stop

## The problem

Kafka drops a tombstone after a day. A job that had been stopped for longer, and found a gap in what it had yet to read, [was refused](bugs/brokers-1-a-dropped-tombstone.md).
Any compacted update leaves such a gap, so nearly every job with a busy table was refused after a weekend, and needed new code with two discards.

A first load also failed when Kafka removed a follower. That raises the leader epoch, which Tarn took for another replica, and the same replica had meanwhile compacted one key.

## Options for the stopped job

| option | why, or why not |
| --- | --- |
| Tell updates from deletions | Nothing in a gap says which it held. Timestamps are the producers', so they do not date it |
| Drop only the rows whose own message is gone | It would keep edits and repeat no dead letter. But a row's stamp is its key's highest timestamp and not its last message, and each task would need the offsets that are left in every partition |
| Number the loads, and have the join ignore older rows | It would also serve a running job. It needs a second way to hold sources back, new stored bytes, and a sweep |
| **Discard the table and its source, as the refusal advised** | Chosen. Reshaping, loading first and holding the joins all exist, and are tested |

The coordinator that finds the doubt strikes those stages from the state in the stopped job's plan, with one compare-and-swap, as a migration marks it. So the protocol has not changed, and nor has any stored type.
Whoever leads next sees a plan that is not its own, and reshapes. A crash at any point leaves either the doubt or the mark.

## What must not be loaded again

The first draft discarded always. That would have lost rows which the topic never had, and repeated whatever else the source feeds. So Tarn still refuses, and names the obstacle:

- The source reaches an output, a lookup or other state. The job's outline shows that.
- The table keeps versions, and records that wait for them. Or its source is timed, and so is not loaded first: joins would meet the empty table.
- The job has ever started from a savepoint or from files. The record keeps only hashes of those, so this is wider than it need be.
- An entry was set or erased by hand. Receipts do not outlast a reshaping, so an edit of a table now leaves a note beside the checkpoints. Edits under earlier releases left none, so a job that began under one is refused.
- A stage lies between the source and the table, or the job has dead letters.
- A partition no longer begins at offset 0, or the source starts elsewhere. Compaction alone leaves the first offset as it is.
- Kafka compacts the topic by something other than the table's key: [the format takes that from the value](bugs/services-504-a-reload-dropped-rows.md), or [a key has been in two partitions or under two spellings](bugs/services-503-a-reload-brought-keys-back.md). A job that began before stored format 29 did not note those.
- A Debezium source has filled in a large column, whose value the topic may have lost.
- A worker of the stopped job is still up. The mark would make it exit, and a supervisor would then resume a job that was meant to stay stopped.

**A wrong guess** was that stages without state, and dead letters, do no harm, and refusing them would leave few jobs that gain. A test by a second person had one key whose last message was filtered out, and one whose last was malformed.
The running job joined their earlier values. After the reload both joined nothing, though no key had ever been deleted. So those jobs are refused again, and few do gain. To win back the jobs with dead letters, a source would have to store whether it has ever made one.

## A removed follower

Comparing the leader's broker id is not enough, since a broker can lose its disk, copy a further compacted log, and lead again. That takes two epochs at least.
So the client notes since which epoch it has seen the same broker lead *in every one*, and only another epoch has the load compared with the log. That needs no stored bytes.
An heir that has not watched the topic, or two removals between two looks, still lead to the comparison.

## What is left

A job that was killed, or is running, still fails. It has no stopping point to reshape from. The way on is to have the leader stop it and reshape it without ending its processes, which is a change to the protocol.
`tarn upgrade` of a stopped job whose processes are still up does not look for the doubt, so its source fails in the same way.

## Details of the behaviour

When a job may have missed deletions:

| the job | what happens | what to do |
| --- | --- | --- |
| Was stopped, and the topic alone can rebuild the table | It loads the table again before it joins anything | Nothing |
| Was stopped, but the table was edited, imported or computed, or the job has dead letters; or starts from a savepoint | It refuses to start, and says why | Raise the version, and discard the source and the table |
| Was running or had crashed, or has a stage with state before the table | It fails | Run `tarn recover`, and then upgrade with those discards |

If you know that no key was deleted, start the job once with `--kafka-option trust.tombstones=true`.
