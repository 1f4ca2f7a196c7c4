# A rollback changes a record's `Idempotency-Key`

It is open. It was found by the test of the core's record of inputs, calls and outputs at dd40b911.

**Promise.** `CallId`: "no error, takeover or rollback changes it".

**Trigger.** A lookup's stream is keyed by an earlier lookup's answer.

1. Run `source.key_by(id).lookup(route).key_by(bank).lookup(charge).sink` on three workers and Kafka. `route` picks one of four banks at random. `charge` is asked only the payment's id, and notes it with its `idempotency_key`.
2. Send 2,000 payments a second, and kill all three workers together, four times.
3. Count the keys of each payment.

52 and 28 payments were charged under two keys, in two runs. The job's own output was exactly once. Keyed by the payment's id, all 122 repeated calls kept their key. Nine kills of one worker did not show it.

**Cause,** by reading. `Lineage::call_id` hashes the record's present key. Calls leave before the steps behind them are final, so that key may be chosen anew. Leave the key out, or make no call until its step is final. Keys from random numbers, the clock or a table should do the same. The test plays the two histories as two runs, so it fits only the first remedy.

**Test.** It is marked `record-1` in [test_known_issues_operators.py](../../python/tests/test_known_issues_operators.py), and is expected to fail.
