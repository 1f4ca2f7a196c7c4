# A few callers on a crowded machine were refused as an overload

**Showed.** Sixteen callers, each with one request at a time, got 429 eight times after a worker's kill, on Kafka and a machine with a load of about 500.

**Cause.** The gateway refused whenever late answers kept coming and a request was a deadline old. That also describes a job with time to spare whose every answer takes longer than the deadline. Refusals make that job no quicker.

**Fix.** A queue of under 128 requests may be a second further behind. A count alone would let a stage of 100 ms fall 13 s behind. A second alone would make every request miss its deadline at high rates.

**Test.** `a_few_requests_that_are_all_a_little_late_are_no_overload`, in `gateway/backlog.rs`.

**Since.** Under a real overload, nearly all admitted requests still got the fallback, until [admissions followed the job's pace](../serving.md#timely-answers-under-overload).
