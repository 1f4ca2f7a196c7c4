# record-209, record-203 and record-212: a timely retry seemed late, and was scored again

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** In record-209, a retry went through a gateway whose clock was an hour ahead, and waited out a pause. In record-203, a request sat in a lookup through an outage, and its retry was scored 0.1 s after it.

**Cause.** The same body was a new request once its stamp was past `remember`, which counts from admission. That trusts the gateway's clock, and takes admission for scoring.

**Fix.** The same body is a retry for as long as its id is kept, which is until the input has been read up to two minutes after `remember`. That needs no gateway's clock, and ends record-209.

For record-203 an id has two timers. The first is due a minute after the admission, and so fires at the end of any outage that began by then. The second counts from that moment, and is eight minutes later if a stage can keep requests waiting.
It is dated with that moment, and looks at the settings when it fires. That also ends record-212, in which a longer `remember` did not hold for the ids from before the upgrade.

**What is left** is a request that stages keep for over ten minutes of the job's running, or over two in a `process` without timers. The stage that admits requests cannot tell one that is kept from one that was filtered out, and it cannot keep those for good.

No longer time would end that. Whether a stage will still answer depends on the job's own state and on future input, so after any time a request may yet be answered.
To forget it then scores its retry again, and to keep it keeps every request that was filtered out. The last stage does learn of the answer, but a job has no edge back to its first.

**Cost.** One more timer for each request in both stages. Where requests can wait, the default state grows from 12 minutes of them to 20.

**Tests,** in `crates/tarn/tests/serving.rs`: `the_same_body_is_a_retry_while_its_id_is_kept_whatever_its_stamp`, `a_request_is_remembered_from_its_scoring`, `a_request_that_was_admitted_just_before_an_outage_…` and `a_longer_memory_holds_for_the_ids_that_the_job_has`. What is left has an expected failure.
