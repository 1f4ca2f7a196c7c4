# Request and reply

## The problem

A card authorisation needs its answer within 100 ms, over HTTP. An earlier trial had a median of 22 ms from producer to consumer, and a worst wait of 177 ms through a kill. So the engine was quick
enough, but each caller had to produce, consume and match by itself, and a retry after a timeout counted the payment twice.

## Where retries are recognised

These options were weighed, and only the last was built.

| option | why not, or why |
| --- | --- |
| A cache in each gateway | It dies with the gateway, and another gateway does not have it |
| Each gateway indexes the whole stream of replies | A new gateway must first read ten minutes of replies. Two retries that overlap both find nothing |
| Callers connect to the workers | The request would not be in a log, so a replay could not read it |
| The job drops repeats, and the gateway asks `/state` for the answer | An earlier trial got 574 queries a second, and they see state only as of the last cut |
| **Two ordinary stages, keyed by id, around the job's own** | Takeovers, rollbacks, rescales and savepoints need no new code. It costs two more shuffles, two rows and two timers for each request |

So a gateway may append at least once, and needs no idempotent producer, no control store and no place in the job.

**Replies are matched by a digest of the body,** and not by a ticket for each call. With tickets the last stage would keep a list of callers for each id, which retries could grow without bound. With
digests, one reply serves all who sent that body, at every gateway. The digest is of the JSON as sent, and not of the job's record. Otherwise an upgrade that adds a field would turn each retry
into a conflict. The id, however, is taken from the job's record, since a type such as a UUID writes its own spelling into the answer.

**The fallback is not remembered.** A gateway gives it exactly when it cannot hear from the job, so it cannot make the job agree. A retry gets the real answer.

## Forgetting

Three plain versions were wrong on paper. `crates/tarn/tests/serving.rs` has a test for the first two.

- *Forget by a timer.* A job that stands still for longer than `remember` fires its timers before it reads the retries that were sent in time, and scores them again. So a retry goes by the time of
  sending, and a timer that fires late is set again.
- *An answer belongs to the id's present request.* Answers carry only the id, since they pass through the job's own types. A slow answer to an earlier request could go to a later one with another body. So an
  unanswered id is kept for ten more minutes, and if it is used again meanwhile, no answer counts.
- *The last stage hears of a request before its answer.* The two take different channels. So an answer that comes first is kept.

Nothing tells the last stage that a request was filtered out, so its caller waits for the deadline. That would need every operator to track records.

## Overload

A bound on waiting callers is not enough. Each leaves at its deadline, so their number stays small while the job's queue grows without end, and then everybody gets the fallback. A bound on unanswered requests
takes filtered ones for a queue, and refuses during a takeover, when the fallback is what callers want. So a gateway refuses only while late answers keep coming, and the oldest request that no answer has overtaken is past
the deadline. In the model in `gateway/backlog.rs`, twice the job's capacity gives waits of at most 250 ms, and stalls of two seconds give no refusal. The rule bounds the queue, but does not keep it under the deadline. Nor does it see
one slow key while other keys are answered.

## Speed

`tarn-bench serve` at b2f68418, with four workers and the gateways on eight cores of an AMD EPYC, and callers and any broker on other cores. Three runs each, with two other such cases beside them on the machine. Cards follow Zipf's law.
A wait runs from when the request was due until its real answer, with any retries. Files were in memory unless a row says otherwise. Every answer was right.

| case, for 10 s | median, ms | p99, ms | worst, ms | over 100 ms |
| --- | --- | --- | --- | --- |
| Python, 2,000 a second | 20 to 21 | 28 to 32 | 49 | none |
| &emsp;a worker killed | 20 to 21 | 29 to 33 | 58 | none |
| &emsp;the same, on disk | 22 to 23 | 33 to 34 | 82 | none |
| &emsp;the leader killed | 21 | 29 to 30 | 54 | none |
| &emsp;one of two gateways killed | 21 to 22 | 32 to 38 | 364 | 0.09 to 0.19% |
| Rust, 20,000 a second | 24 to 26 | 35 to 43 | 64 | none |
| &emsp;a worker killed | 24 to 26 | 35 to 40 | 71 | none |
| &emsp;the same, on disk | 26 to 27 | 37 to 38 | 89 | none |
| &emsp;the leader killed | 24 to 26 | 38 to 40 | 72 | none |
| &emsp;one of two gateways killed | 25 to 26 | 58 to 62 | 188 | 0.20 to 0.26% |
| &emsp;through one Kafka broker | 27 to 28 | 39 to 41 | 76 | none |
| &emsp;the same, and a worker killed | 29 to 30 | 52 to 68 | 176 | 0.10 to 0.32% |
| Rust, 40,000 a second | 31 to 34 | 45 to 54 | 80 | none |

At 20,000 a second the job and the launcher kept 2.9 to 3.4 cores busy, about half each. The callers go on choosing a dead gateway at random, with growing pauses, which a load balancer would not.
A worker that falls silent is noticed only after 250 ms or more, so it must cost over 1% of ten seconds' requests. That was not measured.

One run of 14 minutes at 2,000 a second, on four crowded cores, outlasted `remember`. All 1.6 million answers were right through kills, a rollback and a rescale. The worst waits were 149 ms for a kill, 1.3 s for the
rollback and 3.4 s for the rescale, which must move every remembered answer.

## Wrong guesses

- **That a port's 1,024 connections would do.** HTTP/1.1 needs one for each request in flight, which is 2,000 when 20,000 a second stall for 100 ms. With only the limit on trusted connections raised, a burst of
  new ones was still evicted as strangers. A port with endpoints raises both.
- **That the first collapse at 20,000 a second was the engine's.** Waits reached 87 s while the workers were a tenth busy. The callers' pool had opened thousands of connections that it never used.
- **That the router was much of the cost.** On four crowded cores at 12,000 a second, skipping it and moving appends off the HTTP threads took the launcher from 0.93 and 1.00 cores to 0.83 and 0.86. The two were not timed
  apart. What is left is flat: in a profile from before, the kernel had nearly half of the HTTP threads' time, and no function of Tarn's had 2%.
- On those four cores, shared with the callers, 20,000 a second did not hold before that change: retries added to the load, and the median was about 3 s.
- **That one socket type would serve both HTTP and HTTPS.** It has no vectored writes, so hyper copied each chunk, and slow readers of streams escaped [their bound on memory](floods.md). That bound's test found it.

## Timely answers under overload

**The problem.** At 15 times a job's capacity, nearly all admitted requests got the fallback. The gateway admitted everything until its oldest request was a deadline old, and by then the queue was 15 deadlines long.

A fixed limit on unanswered requests would suit only one job. So the limit is found from the answers, as TCP finds its window, and exists only during an overload. Dropping late requests in the job was ruled out, since a stored request is promised a score.

A model has four tasks that do 2,000 a second together, a commit of 30 ms and a deadline of 100 ms. A tenth of its requests are filtered out, so the last 15 of its 30 s can have 27,000 answers.

| load | timely and late, before | with the limit | late in the first 15 s, before and after |
| --- | --- | --- | --- |
| 2 times | 2,952 and 23,389 | 24,657 and 1,101 | 23,505 and 5,247 |
| 4 times | 1,669 and 24,633 | 25,026 and 1,030 | 25,577 and 3,496 |
| 15 times | 814 and 16,689 | 25,264 and 1,017 | 32,290 and 11,284 |

The fault had been taken for one of extreme loads, but twice the capacity was nearly as bad. The last column is helped by a second change, which was not measured alone: three tenths of a second are now enough to tell a flood from a recovery, in place of twelve.

A real job of at most 200 a second was given 3,000, once, on a crowded machine. From the sixth second on, 2,233 admitted requests were answered and 77 got the fallback. At 600 a second it was 2,693 and 86, from the third.

**What is left.** The requests that come before the flood is noticed still get the fallback, and all others are refused until those are worked off. That took six seconds at 15 times.
