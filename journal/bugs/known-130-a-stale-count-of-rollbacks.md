# known-130: a job could fail too soon after 14 rollbacks

**Found by** reading the code.

**Showed.** In a unit test. A job ran again after 14 fruitless rollbacks, its leader died before it had stored that, and the next rollback failed the job.

**Cause.** The count is stored apart from the record, and nothing waits for that.

**Fix.** A new leader drops the count if the record has a complete cut that the count knows nothing of.

**Cost.** A job that loses its leader at just that moment fails later.

**Test.** `a_count_that_the_record_has_overtaken_is_not_carried_on`.
