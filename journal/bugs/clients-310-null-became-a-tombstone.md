# clients-310: Python copied a value of JSON `null` as a tombstone (and fixes-903)

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** A job that copied a topic with `WithMetadata(Json())` wrote a tombstone for the four bytes `null`. So it did for Avro's null.

**Cause.** An `Envelope` had `None` for both.

**Fix.** A source says what a null is: `null=tarn.NULL`, which a sink gives to its format as `None`, or `null=None`. One that says neither gives `None`, as before.
But if the job has a sink with `WithMetadata`, the first null stops it. A sink of `Rejected` messages does not count, since their values are bytes.

| option | why not |
| --- | --- |
| A subclass of `Envelope` for such a message. It was built in 1b2ca30d, and undone | The class outlasts a job's own `message.value = None`, which then no longer deleted the key (fixes-903). Any other mark on the envelope does too |
| Always give `tarn.NULL` | Every job that tests `value is None` would change in silence |
| Refuse the job before it starts | Most streams never have a null |
| Make the message undecodable | It is sound, and a job with rejects would lose it while it seemed well |

**Cost.** A job that has such a sink stops at a null even if that sink would never have got it. Only the job's code knows where a value goes.

**Tests.** `python/tests/test_nulls.py`, and `test_a_value_of_null_...` in `test_kafka_changes.py`. For fixes-903, `test_a_job_can_make_a_tombstone_...` in `test_formats.py`.
