# rust-12: `Request::post` sent an infinity as null

**Found by** the test of Rust's API at dd40b911.

**Showed.** The service was asked about `{"ratio": null}`, and its answer was used.

**Cause.** serde_json writes null for NaN and the infinities, and only the JSON sink checked for that.

**Fix.** Such a request gets a `Refusal`, and is not sent. A dead letter's record has those numbers by name, as in Python.

**Test.** `a_body_with_a_number_that_json_lacks_is_not_sent_and_a_dead_letter_names_it`.

**The reproducer** shares its job's program with [rust-6](rust-6-a-refund-became-a-charge.md)'s, and so needs the adapted copy of that program, which derives `PartialEq`.
