# formats-12: a login that takes on a group's role could not end its predecessor

**Found by** the test of formats at dd40b911.

**Showed.** A broken connection failed the job.

**Cause.** The server checks the current role, and sessions are the login's.

**Fix.** They are ended under `ROLE NONE`, and a failure there costs only time.

**Cost.** None.

**Test.** `a_login_that_takes_on_a_role_...` in `tarn-connectors/tests/postgres/errors.rs`.
