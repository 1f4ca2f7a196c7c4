# known-10: input that Kafka compacted after it was read failed the next replay

**Showed.** The broker cleaned a table's topic before the first checkpoint, and all workers were killed. The job failed, and `tarn recover` wrote all its output twice.
The same held for any backlog in a compacted topic, and for a takeover as much as for a rollback.

**Cause.** A step logged only offsets, and its replay fetched them again. `min.compaction.lag.ms` protects only new messages, and a backlog is of old ones.

## Options

| option | what it mends | outcome |
| --- | --- | --- |
| A source whose turn has come waits for a checkpoint (`LoadGuard`) | A rollback after a finished load | The first fix. It left a failure *during* the load, the loaded source's own output, and every other backlog. It stays, because a load begins with the messages that retention removes next |
| Advice on `min.compaction.lag.ms` and `min.cleanable.dirty.ratio` | Whatever the user remembers to set | Deleted |
| Hold output back until a checkpoint | Rollbacks, if they may then choose afresh | Not built. It breaks the two seconds, and a takeover still could not replay |
| **Log the messages as decisions** | Every replay | Chosen (`tarn-worker/src/source/logged_input.rs`) |
| The same, but a first load is exempt and starts again if it is found compacted | The same, with a quicker load | Not built, because it is not exact. `tarn state` can show a half-loaded table, and what it has shown must stand. A loaded source may have a sink of its own. And a takeover during the load would have to become a rollback, which breaks the promise that no other task restarts |

## How it works

A step of a compacted input logs each message's offset, key, value, headers and timestamp, and the landmark after the last. The live step decodes its messages from that log
too, so the live step and its replay cannot differ. A replay moves the partition's position without fetching anything.

- **Other inputs pay nothing.** The messages are a third case of the field that says how much of a frame a step reads, which a source never uses. No other step gains a byte.
- **Doubt means logging**, which is always safe. A source logs until Kafka has first told it the topic's `cleanup.policy`, so no takeover waits for that answer.
  A new job has the answer before it reads. A user without `DescribeConfigs` always logs, and is warned. Taking such a topic for uncompacted would be free, and would bring the bug back unseen.
- **The policy is read every five seconds.** When it changes, the source logs from then on, and asks for a checkpoint to cover what it had read by offset.
  A rollback between the change and that checkpoint can still find messages gone. It then stops the job with nothing written twice ([known-59](known-59-recover-and-compaction.md)),
  as it does when an operator deletes input. Only logging every input would close that, at the cost below for every job.
- **Memory** needed no new limit. A worker's logs already push back at a quarter of its memory and ask for a cut, and a rollback reads the ledger a page at a time.
- **Entries.** The ledger's topic takes 64 MiB in one message, and so does an input. So an entry of over 900 kB is now written in parts (`kafka/ledger/parts.rs`), which also covers large answers of lookups.

## Cost

Three million messages of about 200 bytes in four partitions, counted by key. Three workers with `--memory 512MiB`, and one broker, on four cores of a busy machine. Three runs of each, in turn.

| | 72ae7e51, compacted | now, not compacted | now, compacted |
| --- | --- | --- | --- |
| Reading them all | 1.9, 2.2, 2.4 s | 2.1, 2.2, 2.4 s | 3.2, 4.7, 5.0 s |
| The workers' processor time | 5.4 to 6.4 s | 6.0 to 6.6 s | 9.3 to 12.0 s |
| Sent to the ledger | 0.53 to 0.54 MB | 0.53 to 0.55 MB | 667 MB, and about as much to standbys |
| A worker's peak memory | 76 MiB | 75 MiB | 154 to 249 MiB |
| A rollback over all of it | 2.0, 2.2, 2.3 s | 2.1, 2.3, 2.4 s | 5.8, 6.6, 7.1 s |

So a backlog in a compacted topic takes about twice as long, and its replay three times. Three messages of 70 MB each were logged, and replayed by a rollback (one run).
Compressing the logged messages was not tried.

**Tests.** `crates/tarn-cli/tests/cli/compaction.rs`: a rollback, a takeover, a kill during a load, a topic that becomes compacted, and a user without the right. All five failed before the change.
