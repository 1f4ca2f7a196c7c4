# clients-102: a start at a time began at a transaction's marker

**Found by** the test of clients and connectors, at dd40b911.

**Showed.** A start at day 8 read days 1 to 9.

**Cause.** Kafka's search by time matches markers, which bear the time of their commit.

**Fix.** Tarn reads on from there to the first committed message of that time, or to the stable end.

**Cost.** The messages in between are read once. Behind a transaction that is open, the start is still that of `Latest`.

**Test.** `a_start_at_a_time_goes_by_messages_...` in `tarn-connectors/tests/kafka/input.rs`.
