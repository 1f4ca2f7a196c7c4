# kafka-40: a topic that is tightened while a message is on its way failed the job despite dead letters

**Showed.** An output is made compacted, or its size or time limits are lowered. A message that breaks the new limits, and that a step had passed before its worker heard of them, is refused by Kafka.
Workers ask four times a second, and less often if there are more than 25. A timestamp that ages past the limit during an outage of over five minutes holds the job up in the same way.
Nothing is lost or repeated: put the old setting back, and the job resumes exactly once.

**Cause.** [A step judges each message](../refused-output.md), and a final frame cannot be changed.

**Fix.** After a refusal the sink opens again. For a minute it then judges its unwritten messages by the topics' present settings, and writes dead letters for those that fail (`kafka/refused.rs`). The letters for one partition are one batch or one transaction, and whether that is there decides.
From then on the bookmark or the position lists their messages, and every writer leaves those out. The default sink first names them in a bookmark, and sends nothing else meanwhile, so a successor that finds any later batch knows that the letters are written.

**Turned down.** Giving a letter a place among the frames. Its partition may be past the message already, and the next frame may never come.

**Cost.** An open, and so a trip, for the first refusal in a minute. Bookmarks and positions end with a new field. The letter has the message and not the record, and the status does not count it.

**Tests.** `tarn-connectors/tests/kafka/refused.rs`, where writers die at every stage and the limit is raised halfway, and the last two in `tarn-cli/tests/cli/refusals.rs`.
