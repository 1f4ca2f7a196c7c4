# clients-602: a request with another field stopped the job

**Open.** Found by a test of endpoints at 446ea3de.

**Showed.** An endpoint took a `dict`, and its requests went to `sink_to_table`. A caller added a field that is no column. The job failed, and the next caller got the fallback. A bad value in a known field went to `tarn_refused`, as it should.
The error says to add the column, which PostgreSQL forbids for a name such as `xmin`. Code that dropped the field then failed its replay.

**Cause.** `Target::insert` in `postgres/rows.rs` fails the job for a missing column, even if the job sets records aside. That is what the page on PostgreSQL says, and it suits a record whose class names its fields. But here a caller names them, and the page on serving says that no request can stop the job.

**The likely fix.** Refuse such a record into `tarn_refused`, at least in a sink that requests reach. The status warns already if all of a table's latest records are refused.

**Test.** `test_a_request_with_a_field_that_is_no_column_does_not_stop_the_job` in `test_known_issues_clients_6.py`.
