# Where a sink's position lives in Kafka

**The problem.** A sink must record its position in the transaction that writes its messages, and its successor must
read it back within milliseconds. If a position is lost and reads as "nothing committed", the sink writes everything
again. Most sinks, such as those for rejects, may not commit for weeks. These options were reasoned about; only the last
was built.

| option | why not |
| --- | --- |
| A consumer group's offset, as is usual | It expires seven days after the last commit, and then looks just like none. Quiet sinks would need commits to keep it alive, and a job stopped for a week could not resume. It also adds two requests and one more write to the transaction log to every commit |
| A header on the last message | Output is no longer plain, and retention deletes it |
| A compacted topic, read as `read_committed` | Another dead sink's open transaction blocks the read until that sink is opened too, or times out. The time to read depends on the broker's cleaner keeping up |
| A partition for each task | Thousands of partitions in a wide job, nearly all idle |

**The choice.** A topic of Tarn's own with retention off, in which about eight tasks share a partition. The position
is one more batch in the commit's requests.

- *The read is stable.* Initialising a transactional id succeeds only once its last transaction's markers are written.
  The reader then appends a probe, which only a true leader can get acknowledged, and reads up to it. A new leader's
  stale high watermark only makes it wait. The ledger is read the same way.
- *Nobody blocks it.* It reads uncommitted, and matches each position with its marker itself.
- *It stays short.* When a partition has 2,048 offsets, a writer appends a summary of every task's committed position,
  and then deletes what that covers. A summary says which offsets it covers and dates each position by its offset, so one
  from a zombie is still true.
- *A loss shows.* The partition must start at 0, or at an offset that some summary covers, and the topic's id must be
  the one that the job pinned when it began. Anything else stops the job.

Opening a sink over a dead writer's open transaction, this read included, took a median of 3 to 5 ms on one broker and
9 to 17 ms on three; see [kafka-client.md](kafka-client.md).

The same pins keep each output's number of partitions. A successor that used the present number would move keys to
other partitions after someone had added some, and their order would be lost without a word.

## A commit without its marker yet

A new instance is refused if an earlier one has committed to the same output. On a busy machine the test of that once
failed, and reading the code gave two ways in which it could. This check initialises no transactional id, so it can see a
confirmed commit whose marker is still on its way; it now waits for the marker. And a broker that had not yet heard of a
topic was believed; the controller is now asked. Which of the two struck is not known.
