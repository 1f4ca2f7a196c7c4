# Checking serving, and three old failures of the fault suite

[The results](../bench/results/promises.md) list every run. This page has the diagnoses.

## A sound worker was evicted while Kafka was away

`kafka-away` had failed once with "a healthy worker was blamed", and `broker-away` now failed the same way. In both, one worker's event loop stood still for half a second, about 32 s after it started.

**Two wrong guesses.** Both cases strike Kafka, so the first guess was a blocking call to a broker. The second, from the 32 s, was the kernel's first writeback. Neither had any part in it.

A script read each event loop's `schedstat`, system call and stack from `/proc`, 25 times a second, at a load of 110 to 170 on 32 cores. In three runs it saw six stalls of 165 to 738 ms, of which at most 12 ms were in the run queue.
The loop was waiting for a mutex. Each stack that was taken led from `LocalCopies::review` to Tokio's `spawn_blocking`, while a `tarn:bulk` thread of niceness 19 was runnable.
It was a priority inversion: Tokio holds its pool's lock while it starts or wakes a thread, and the holder lost its core.

| option | verdict |
| --- | --- |
| Raise the bulk threads' priority | It would only shorten the wait, and checkpoints would delay records again |
| A thread of its own for tidying | One more thread in each worker, for no other gain |
| **Have the bulk runtime call `spawn_blocking` itself** (`threads::hand_off`) | Chosen. The loop only queues a task |

**What is left.** At a load of up to 470 the same script caught the loop in that lock 12 times, and once in another lock of `LocalCopies`. It also caught it 64 times waiting for a row from `state-read`, whose niceness is 10.
So on a starved machine, a job whose state has spilled could still stall for over a second. Those threads [now have ordinary priority](density.md#priorities).

## Output waited 61 s for a paused broker

That is the bench's own client. In `broker-away`, the job's `/status` was read every four seconds while the broker was frozen. `lag_ms` rose to 10,212, and was then 0 for the rest of the minute.
No source had any lag, and checkpoints went on. So the job had read and committed all that there was. The bench's writer waits for each batch, and librdkafka gives a frozen broker 60 s. The case was left as it is.

## The one rule on a starved machine

At a load of 400 to 570, `cut-between-two` never settled, and `cut-leader` had a false alarm. Sound workers were evicted as "far too slow" every few seconds.
Each had used two to four times the average worker's processor time, so it lost more time than the idle median did. The rule was then [mended](one-rule.md).

## Does the check notice?

Till is a job that serves requests. Each answer has a random word, a link of its card's chain and four features, and is also written to a stream. Its callers retry at random through two gateways, and never retry one request in five.

| safeguard taken out | check | result |
| --- | --- | --- |
| `Price` | 40 drilled seeds of the simulator, which pass with it | 12 failed |
| `MedianWorker` | The same | 3 failed |
| A fallback says `stored` only once Kafka has confirmed the request | Till, with gateways that were killed and paused | **Not noticed.** No gateway died with a request that Kafka lacked and nobody retried |
| The same | Till, with half of the gateways cut off for a second before they die | Noticed: the round waited in vain for requests that had been called `stored` |
