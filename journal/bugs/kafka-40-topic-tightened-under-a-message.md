# kafka-40: a topic that is tightened while a message is on its way fails the job despite dead letters

**Shows.** An output is made compacted, or its size or time limits are lowered. A message that breaks the new limits, and that a step had passed before its worker heard of them, is refused by Kafka.
Workers ask four times a second, and less often if there are more than 25. A timestamp that ages past the limit during an outage of over five minutes holds the job up in the same way.
Nothing is lost or repeated: put the old setting back, and the job resumes exactly once.

**Cause.** [A step judges each message](../refused-output.md), and a final frame cannot be changed.

**What would mend it.** The writer must set the message aside, and record that before it goes on, where a successor finds it and a replaced writer cannot write. For the default sink that is the bookmark. It would name each such
message, and a place for its letter after the last frame that any partition has begun, and would count no frame until its letters are written. The transactional sink needs the same for torn transactions.
That is a second way to make a dead letter, in the code on which exactly-once rests, so it was not built together with the first.

**Test.** `refusals::known_issues::a_message_that_was_made_before_its_topic_was_tightened_is_a_dead_letter`, which is expected to fail.
