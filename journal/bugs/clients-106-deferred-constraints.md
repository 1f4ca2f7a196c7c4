# One bad record has valid rows refused under a deferred constraint

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** postgres.md: only a row that is refused for its values goes to `tarn_refused`.

**Trigger.** A deferred foreign key, whose parent an `AFTER` trigger adds.

1. Create `payments (account int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED, cents int CHECK (cents > 0))`, with an `AFTER INSERT` trigger that adds the account.
2. Send nine good records for new accounts and one of 0 cents together, to a job with dead letters.

Three records were refused in one run, and all ten in another, as the commits fell.

**Cause,** by reading. postgres/inserts.rs makes all constraints immediate before its second try. Check them after each statement, and defer them again.

**Test.** It is marked `clients-106` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
