# record-209, record-203 and record-212: a timely retry seemed late, and was scored again

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** In record-209, a retry went through a gateway whose clock was an hour ahead, and waited out a pause. In record-203, a request sat in a lookup through an outage, and its retry was scored 0.1 s after it.

**Cause.** The same body was a new request once its stamp was past `remember`, which counts from admission. That trusts the gateway's clock, and takes admission for scoring.

**Fix.** The same body is a retry for as long as its id is kept, which is until the input has been read up to two minutes after `remember`. That needs no gateway's clock, and ends record-209.

For record-203 an id has two timers. The first is due a minute after the admission, and so fires at the end of any outage that began by then. The second counts from that moment, and is eight minutes later if a stage can keep requests waiting.
It is dated with that moment, and looks at the settings when it fires. That also ends record-212, in which a longer `remember` did not hold for the ids from before the upgrade.

**Retries.** A caller retried every 30 s while a stage kept its request for half an hour. In 200 tries it was scored five times, and never answered. Now a retry renews the id in both stages, at most once a minute, with no change to what is stored.
The first stage decides, and tells the last. That one also keeps each id a minute longer, since a retry would otherwise renew an id whose answer had just gone, and get the fallback for good.

**What is left** is a caller that is silent for longer than the id is kept, while stages keep its request: for over ten minutes of the job's running, or over two in a `process` without timers.

| attempt | result |
| --- | --- |
| Keep ids for good where a stage can wait. Built | The expected failure passes. But at ten requests a minute, state had 1,206, 2,410, 3,614 and 4,818 rows after each of four hours, against a steady 236. At 2,000 a second that is 346 million rows a day. It still misses a `process` without timers |
| Keep them for good in every job. Built | The same growth, also where each request is answered at once. Three tests of forgetting fail |
| Keep only unanswered ids for good. Not built | Only the last stage knows which those are, and a job has no edge back, so it would have to read its own replies. Every request that is filtered out or fails would stay for good, and callers choose how many those are |
| Catch the retry at the stage whose timer is pending. Not built | Earlier stages would have scored it again by then. A timer that only expires a key would also swallow sound requests |

So any cure is a leak. A stage that has put a request in its state looks just like one that has counted and dropped it, and whether it will answer depends on future input. Only the job's author knows the longest wait, and can add it to `remember`.

**Cost.** One more timer for each request in both stages. Where requests can wait, the default state grows from 12 minutes of them to 20.

**Tests,** in `crates/tarn/tests/serving.rs`: `the_same_body_is_a_retry_while_its_id_is_kept_whatever_its_stamp`, `a_request_is_remembered_from_its_scoring`, `a_request_that_was_admitted_just_before_an_outage_…` and `a_longer_memory_holds_for_the_ids_that_the_job_has`. For retries, `a_caller_that_goes_on_retrying_is_scored_once_and_answered_however_long_a_stage_keeps_its_request`. What is left has an expected failure.
