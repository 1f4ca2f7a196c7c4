# clients-602: a request with another field stopped the job

Found by a test of endpoints at 446ea3de.

**Showed.** An endpoint took a `dict`, and its requests went to `sink_to_table`. A caller added a field that is no column. The job failed, and the next caller got the fallback. A bad value in a known field went to `tarn_refused`, as it should.
The error says to add the column, which PostgreSQL forbids for a name such as `xmin`. Code that dropped the field then failed its replay.

**Cause.** `Target::insert` in `postgres/rows.rs` fails the job for a missing column, even if the job sets records aside. That is what the page on PostgreSQL says, and it suits a record whose class names its fields. But here a caller names them, and the page on serving says that no request can stop the job.

**Fix.** A writer that requests reach refuses such a record into `tarn_refused`. The status warns already if all of a table's latest records are refused. Other writers still stop the job, since their fields are the code's.
A request that names a generated column would have stopped the job in the same way, and is refused too.

**Test.** `test_no_field_of_a_request_stops_the_job` in `python/tests/test_postgres.py`.

**Cost.** If a table behind an endpoint lacks a column of the job's own class, its rows are set aside with that warning, and the job goes on.
