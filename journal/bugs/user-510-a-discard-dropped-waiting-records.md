# user-510: discarding an as-of join dropped the records that waited in it

**Found by** a test of Python jobs written from the manual, at f3504233.

**Showed.** 200 of 600 acknowledged payments never came out, after the table had gained a field.

**Cause.** The versions and the waiting records have one stage's name. So have the aggregates and the records of `rolling`.

**Fix.** A discard of either takes on the waiting records, if their types are the same. Each is checked against the job's `key_by`, and `rolling` takes its value anew. The advice to discard any other stage with waiting records says that those are given up.

**Cost.** A record that would have another key fails the upgrade, and the stage then needs a new name. No discard says how many records it drops.

**Test.** `a_join_that_is_discarded_keeps_its_records_until_its_table_has_been_read_again` and the two after it, in `crates/tarn/tests/waiting.rs`, and `python/tests/test_saved_waiting.py`.
