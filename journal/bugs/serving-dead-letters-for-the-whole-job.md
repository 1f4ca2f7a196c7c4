# An endpoint turned on dead letters for the whole job

**Showed.** A job copied one stream to another, and also had endpoints. A message of nonsense in that stream went to `JOB-failed`, and the status said "running, protected". Without an endpoint such a job stops, as its author chose.

**Cause.** No caller may stop the job, and dead letters were one switch for all stages.

**Fix.** Unless the job asks for dead letters, only the vertices that requests reach have them. Refusing an endpoint in a job without `dead_letters` would have been explicit too, but would leave no way to have both behaviours in one job.

**Left.** Where requests meet another source, both get dead letters, since a record does not say where it came from. PostgreSQL's output has one switch for all tables, which is on if requests reach any.

**Test.** `a_stage_that_no_request_reaches_has_dead_letters_only_if_the_job_asks_for_them`, in `crates/tarn/tests/serving.rs`.
