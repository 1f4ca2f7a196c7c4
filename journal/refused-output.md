# Output that its topic can never accept

## The problem

One record had no key, and the output was compacted. Kafka refused the batch, and the job failed although it had dead letters.
By then the record was in a final frame, and a second sink had committed past it. So code that left the record out could not
replay, and in an earlier trial `tarn recover` repeated 20 and 21 messages in the two outputs. A message that was too large did the same.
A job that only copied its input failed on 1,048,510 bytes, which a topic with the same settings had just taken, because the sink adds a header.

## Options

| who judges | how it stays exactly once | outcome |
| --- | --- | --- |
| The store, as [for PostgreSQL](bugs/known-9-refused-row.md): the writer sets aside what is refused | There, the row goes aside in the same transaction. The default Kafka sink has none, and the dead letters' partition may already be past the message's place in the sink's output. A successor that finds a higher limit would also write the message | Added later, only for what a step has passed: see [kafka-40](bugs/kafka-40-topic-tightened-under-a-message.md) |
| The step, by the topic's settings as they are now | It does not. A replay after a change makes other output, which stops the job | Rejected |
| The step, by settings that are read once for each generation | They never change | Rejected: a raised limit would count only after `tarn stop` |
| **The step, by settings that are a logged decision** | A replay goes by the log | Chosen |

Judging in the step needs no new kind of dead letter. The sink fails on the record as it does when a format cannot encode it, so the letter has
the stage and the record, and is committed like any other. That is also where a row that no table can take is refused. Without dead letters the step
fails before it is logged, so a filter, dead letters or a higher limit all resume the job exactly once.

## How the limits reach a step

- Every worker asks for them, also while it has only standbys, so that no takeover waits. A sink task takes no live step until its worker has one answer.
  A job without dead letters asks as often. It would otherwise fail on a message that a raised limit allows, or pass one that a lowered limit refuses, after which no filter helps.
- One request asks about all the outputs. At first each had its own. With 30 outputs and three idle workers, one broker then used 186 ms of processor time a second where 72ae7e51 took 57, and each worker had 44 to 48 sockets for 18.
  With one output it was 53 against 45 (one run each, on a crowded machine).
- A step logs them when they have changed, and so does the first step after each cut. Every replay starts at a cut, so they need no place in the memo,
  whose layout saved jobs depend on. Any other step logs one byte.
- The launcher's own log has one limit, 480 MiB, which is what its protocol carries less the rest of a commit.

## What the judge must get right

A false refusal loses a message to the dead letters, and a false pass fails the job. `limits.rs` among the Kafka tests searches for the largest message that the
limits allow, and has a real broker take it.

- **Compression.** Kafka limits the batch as it is sent, and again as it is stored if the topic has a codec of its own. A message near or over the limit is therefore compressed on trial, with each.
  A compressed size counts one part in 128 more. That was at first all the allowance for the broker's own codec, and [was too little](bugs/kafka-43-the-brokers-codec.md).
- **The header.** Its size is not known until the commit, so the most that it can take is counted. That alone would refuse the last hundred bytes or so of what any producer can write.
  So a batch that only the header puts over the limit is sent with gzip. Only a message that is both that large and incompressible is a dead letter.
  Compressing *any* oversize message was rejected: consumers would get messages larger than the topic's owner has allowed. So was a batch without a header, since an open finds the position by it.
- **Timestamps.** A message grows older between its step and its commit. A backlog in order of time always has some at the very edge, so a step leaves a quarter of the age limit unused, or five minutes if that is less.
- **The letter itself** is halved in each of its parts until its stream takes it. In a compacted topic a letter without a key gets a hash of itself, since one key for all would keep only the last.

## Under load and faults

One run for each sink, on a crowded machine with one broker. About 1,500 inputs a second had uneven keys, and a tenth were near or over the limit, which was raised twelve times. Each time a fault followed at once:
six kills and three pauses of a worker, and three crashes of the whole job. The dead letters' topic was compacted, and too small for a whole letter.

| sink | inputs | written | dead letters | missing or repeated |
| --- | --- | --- | --- | --- |
| Default | 47,070 | 44,430 | 2,640 | 0 |
| Transactional | 46,620 | 43,994 | 2,626 | 0 |

On the launcher's own log a message of 480 MiB was committed, and one of 520 MiB was a dead letter. With the limits not logged again after a cut, the test in `refusals.rs` fails. What the judging and the asking cost was not measured.

## Wrong guesses

- Timestamps were at first judged only in a job with dead letters, so that others would go on waiting until the topic was widened. But adding dead letters would then change what a logged step makes, and the replay would stop the job. Now there is one rule.
- The header's few bytes looked like one more reason for a dead letter. But then no job can copy a topic to another with the same settings.

## Details of the behaviour

A dead letter is shortened until its own topic accepts it, and a reject of over 1,000,000 bytes is shortened and marked. If you tighten a limit while a message is on its way, the sink makes the dead letter, and the status does not count it. It has the topic as its `stage`, and `{stream, key, value}` as its `record`.

A message that its topic can never accept becomes a dead letter, or else fails the job. The job then resumes exactly once if you add dead letters, filter the record out or raise the limit. This applies to a message that:

- has no key, on a compacted topic;
- is larger than `max.message.bytes` or `segment.bytes`, or within about 6% of that if the broker recompresses it;
- has a timestamp beyond `message.timestamp.after.max.ms`, or within five minutes of `message.timestamp.before.max.ms`.
