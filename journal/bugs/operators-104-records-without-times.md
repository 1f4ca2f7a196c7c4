# operators-104: records without a time were counted in 1970

**Found by** the test of operators at dd40b911.

**Showed.** A Python window over a timed and an untimed source committed a window of 1970.

**Cause.** Such a record had the time 0, and the guard asked only whether any timed source led to the vertex.

**Fix.** The job is refused if an untimed source's records reach such a stage. A `process` on the way may rightly swallow them, so that job starts. But a record without a time is now marked, and fails in any stage or timed sink that asks for its time.

**Cost.** One comparison where a time is read. Records that an earlier release stored keep their 0.

**Tests.** `python/tests/test_punctuality.py`.
