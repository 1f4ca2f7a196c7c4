# postgres-201: what a standby had yet to replay seemed to be missing

**Found by** the tests of earlier fixes, as a lead: "tarn_claims does not exist", from a standby that lagged.

**Cause.** Tarn used any server that took its login. A standby refuses a write as read-only, which passes, but it first looks for the table. It also answers reads of the claim, the job's row and a sink's position, with old values.

**Fix.** A login asks whether the server is in recovery. A standby counts as away, so the next host is tried, or the job waits for a promotion.

**Cost.** None in round trips, since the question goes with the session's settings.

**Test.** `what_a_standby_lacks_is_not_taken_for_lost` in `tarn-connectors/tests/postgres/errors.rs`.
