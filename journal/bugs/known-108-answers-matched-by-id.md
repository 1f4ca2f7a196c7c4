# A caller got the answer to another source's record

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** Requests and a stream fed one stage. The stream had one customer's payment with the id 7, and another customer's request with that id got its answer.

**Cause.** Answers were matched by id alone.

**Fix.** A record's lineage carries its *cause*: the admission of a request, or a stream. It goes wherever lineages go, through frames, timers, lookups and `reorder`. An answer counts only for the admission that it comes of. One that comes of a stream is a dead letter, unless the endpoint is `answered_by_streams`. A lineage without a cause is stored as before, so older state opens unchanged.

Tarn cannot follow a request through a stage's own state. So an answer that another request or a savepoint's timer releases is still matched by id, though only to a request that came before it.

**Not chosen.** Dropping early answers by the read mark alone: a stream's record that comes just before or after the request would still answer it. Refusing every plan in which a stream reaches `reply`: that is how chargebacks feed a card's features.

**Cost.** Each record on the way to `reply` has 24 more bytes in a frame or a timer. A job whose streams answer requests must now say so.

**Test.** `another_sources_record_answers_no_request_that_has_its_id` and its neighbours, in `crates/tarn/tests/serving.rs`.
