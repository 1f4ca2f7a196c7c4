# rust-20: a dataclass that was an `Exception` failed the job

**Found by** the test of operators and state at dd40b911.

**Showed.** The job failed with "object.__new__(Declined) is not safe", despite dead letters.

**Cause.** The class was accepted as it was encoded, and could not be made again.

**Fix.** A dataclass with a built-in base is refused as it is encoded, which fails only its record.

**Cost.** None.

**Test.** `test_a_record_that_is_an_exception_is_set_aside`, in `python/tests/test_shared_objects.py`.
