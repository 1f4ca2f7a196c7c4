# kafka-44: the order of a hash map can decide whether a compressed message is refused

**Found** by reading, and shown for the verdict alone: no job was made to fail by it.

**Cause.** A message that fits its topic only when compressed is [compressed on trial](../refused-output.md). A replay may write a hash map's entries in another order, which compresses to a slightly different size.
If the limit lies between the two, one run writes the message and the other a dead letter. The replay then differs, which stops the job with nothing written twice.

**Fix.** A step passes such a message if its verdict would rest on compression. The sink's writer [sets it aside](kafka-40-topic-tightened-under-a-message.md) if the broker refuses it, and records that.

**Turned down.** Judging by the plain size, which sets aside many that the topic takes. Logging the verdict, since a step's decisions are made before it runs.

**Cost.** Without dead letters such a message fails the job in a final frame. So dead letters or a higher limit resume it, and a filter does not.

**Test.** `limits::a_compressed_message_is_judged_alike_in_any_order_of_its_entries`, in the Kafka tests.
