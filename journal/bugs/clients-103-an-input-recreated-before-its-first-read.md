# clients-103: an input that was created again before its first read had messages skipped

**Found by** the test of clients and connectors, at dd40b911.

**Showed.** A source at `latest` waited for a table. It then used the old topic's offset in the new one, and skipped 10 of 15 messages.

**Cause.** Only a reader pinned its topic.

**Fix.** The topic is pinned before starting offsets are looked up, so the job fails by name.

**Cost.** None. A log that is cut back and grows again during that wait is still not noticed.

**Test.** `an_input_that_is_created_again_between_its_pin_...` in `tarn-connectors/tests/kafka/input.rs` covers the pin, but not the source's call of it.
