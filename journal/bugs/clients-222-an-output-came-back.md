# clients-222: an upgrade that brought back a deleted output never ended

**Found by** the test of the fixes to the Kafka connector.

**Showed.** The job stayed `reshaping`, with all output stopped.

**Cause.** The output's old pin was carried over, so nothing created its topic.

**Fix.** A new generation creates any output that is missing.

**Cost.** None.

**Test.** `a_new_version_creates_an_output_whose_topic_has_been_deleted` in `tarn-connectors/tests/kafka/topics.rs`.
