# record-213: a pause of the workers turned prompt answers into timeouts

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** The service answered in 0.3 s, the timeout was 2 s, and the workers were paused for 3 s. All twenty calls timed out.

**Cause.** On waking, the timer fired before the connections had read the answers from their sockets.

**Fix.** If the timer is 100 ms late, the call gets its timeout again, up to a second, and only once.

**Cost.** On a worker that is so slow, a call that gets no answer ends up to a second later.

**Test.** `an_answer_that_came_while_the_process_stood_still_counts`, in `crates/tarn/src/operators/calls.rs`.
