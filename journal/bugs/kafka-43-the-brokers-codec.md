# kafka-43: a message that only Tarn's codec could fit failed the job

**Showed.** A job with dead letters and `compression.type=zstd` wrote prose and JSON of rising sizes to topics that had codecs of their own, and a limit of 20,000 bytes. It failed on the topic with Snappy.

**Cause.** The step compressed the message on trial as Tarn would, and allowed one part in 128 for the broker. But Java's Snappy compresses each 32 KiB by itself, and Tarn's each 64 KiB. The test had tried only one repeated byte, and noise.
The same trial used Tarn's fast levels of gzip and Zstandard, where a broker uses the topic's.

**Fix.** The trial uses the broker's blocks and the topic's level. For the difference between libraries it adds a sixteenth of the result or of the saving, whichever is less.
The largest message that this allows was then taken by Kafka 4.2.0 for each of the four codecs, with prose, JSON, machine code, floats and zeros. With Snappy and LZ4, one that was 14% larger never was.

**Test.** `limits::a_message_that_the_broker_compresses_anew_is_judged_by_the_brokers_codec_and_level`.

**Cost.** A message within about 6% of such a topic's limit is a dead letter, though the broker might have taken it.
