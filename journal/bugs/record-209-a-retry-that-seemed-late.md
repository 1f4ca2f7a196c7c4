# record-209 and record-203: a timely retry seemed late, and was scored again

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** In record-209, a retry went through a gateway whose clock was an hour ahead, and waited out a pause. In record-203, a request sat in a lookup through an outage, and its retry was scored 0.1 s after it.

**Cause.** The same body was a new request once its stamp was past `remember`, which counts from admission. That trusts the gateway's clock, and takes admission for scoring.

**Fix.** The same body is a retry for as long as its id is kept, which is until the input has been read up to two minutes after `remember`. That needs no gateway's clock, and ends record-209.

**What is left** of record-203 is a request that takes over two minutes from admission to its answer. It is remembered for so much less after that. The stage that admits requests hears nothing of answers. It would need the read mark of the endpoint's last stage, and a second timer for each request. That was not built.

**Cost.** The same body becomes a new request two minutes later than before.

**Tests.** `the_same_body_is_a_retry_while_its_id_is_kept_whatever_its_stamp`, in `crates/tarn/tests/serving.rs`. `a_request_is_remembered_from_its_scoring` is expected to fail.
