# rust-11: an answer that could not be stored was taken for a timeout

**Found by** the test of operators and state at dd40b911.

**Showed.** A Python service answered with a `set`. The job got `TIMED_OUT`, with no dead letter.

**Cause.** The answer was encoded inside the `try` whose errors mean "call again".

**Fix.** Such a call ends for good, and fails its record.

**Cost.** None.

**Test.** `test_an_answer_that_cannot_be_stored_is_no_timeout`, in `python/tests/test_shared_objects.py`.
