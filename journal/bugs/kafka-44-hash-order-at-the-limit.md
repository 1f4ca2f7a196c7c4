# kafka-44: the order of a hash map can decide whether a compressed message is refused

**Open.** Found by reading, and shown for the verdict alone: no job was made to fail by it.

**Cause.** A message that fits its topic only when compressed is [compressed on trial](../refused-output.md). A replay may write a hash map's entries in another order, which compresses to a slightly different size.
If the limit lies between the two, one run writes the message and the other a dead letter. The replay then differs, which stops the job with nothing written twice.

**Why it is open.** Judging such messages by their plain size would set aside many that the topic takes. Passing them all would fail the job on each that it does not. The fix is to log the verdict, but a step's decisions are made before it runs.

**Test.** `limits::known_issues::a_compressed_message_is_judged_alike_in_any_order_of_its_entries`, in the Kafka tests.
