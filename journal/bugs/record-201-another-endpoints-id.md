# record-201: an answer that another endpoint's request released was dropped

**Found by** the check of clients' requests, and again by the test of the operator's tools, at 0ad24a04.

**Showed.** A payment waited for its confirmation, which came to a second endpoint with the same id. Its caller only ever got the fallback.

**Cause.** A [cause](known-108-answers-matched-by-id.md) hashed the id without its endpoint. So the confirmation passed for another admission of the payment's id.

**Fix.** The hash has the endpoint too. Two other causes were wrong as well:

- A joined pair had its left record's. With the request on the right, its answer was a dead letter. A pair now comes of a request if either record does.
- A timer lost its cause in a savepoint, so its answer was matched by id alone. Savepoints now have it.

**By contract.** An answer that a stage keeps in its own state, and that another request releases, has only its id. If that id has been forgotten and used again, a second answer to the old request looks exactly like the first answer to the new one, so no rule can tell them apart. The job has named that id, so the request that has it gets the answer. `an_answer_that_another_request_releases_goes_to_the_request_that_has_its_id_then` pins that.

**Cost.** None.

**Tests.** `a_request_to_another_endpoint_may_release_the_answer_though_it_has_the_same_id` and `a_pair_answers_the_request_on_either_side_of_a_join`, in `crates/tarn/tests/serving.rs`.
