# clients-305: a start at a time read older messages behind an open transaction

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** A start at day 8 read days 4 to 9.

**Cause.** The search ended at the stable offset, and took that for the start.

**Fix.** For a past time it goes on to the end of the partition, and waits for the transaction.

**Cost.** The start waits as long as that is open, and the status says so.

**Test.** `a_start_at_a_past_time_skips_...` in `tarn-connectors/tests/kafka/input.rs`.
