# services-508: `tarn tail --key 256` also prints key 65536

**Open.** Found by a test of the commands on Kafka, at f3504233.

**Showed.** Both customers' messages were printed, with their keys in base64.

**Cause.** A number is sought in both orders of bytes at once.

**The likely fix.** Seek it in Kafka's order, and in Tarn's own only if a flag or the job's plan says so.

**Test.** `test_tail_prints_only_the_key_that_is_asked_for` in `test_known_issues_values.py`.
