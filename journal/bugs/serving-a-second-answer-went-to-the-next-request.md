# A request's second answer went to the next request with its id

**Showed.** An endpoint remembered for 5 s. Its stage answered at once, and again from a timer after 3 s. After 8 s the id was used with another body, and that caller got the timer's answer to the first request.

**Cause.** An answer can overtake the letter that admits its request, so the last stage holds an answer that may be early. To allow for clocks that differ, it took any answer in the last ten seconds of `remember`, or its last half, as possibly early.

**Fix.** A further answer is dropped until `remember` has ended. If the last stage's clock is behind, an id that is used again within that error can lose an answer that overtakes its letter. That caller gets the fallback, which is marked, in place of a wrong answer, which is not.

**Later.** An answer that came after `remember` could still go to the id's next request. Answers now carry their [cause](known-108-answers-matched-by-id.md), which says which request they are for.

**Test.** `a_second_answer_is_not_kept_for_the_next_request_with_its_id` and `a_second_answer_goes_to_no_later_request_whenever_it_comes`, in `crates/tarn/tests/serving.rs`.
