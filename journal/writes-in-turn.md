# A write is made once, in order, by its owner

## The problem

[Settling](settled-calls.md) says when a write may leave. It did not say who makes it, in what order, or as what. A test of real clusters, with a bank that refuses overdrafts and answers 409, found eleven bugs there.
Earlier storms had missed them all, since their service ignored order and never answered 409.

| root | bugs |
| --- | --- |
| A settled write was in a queue that knew neither its key nor its owner | [core-501, 505 and 508](bugs/core-505-a-replaced-worker-went-on-calling.md), [core-502](bugs/core-502-writes-passed-each-other.md) |
| One task's memory decided what was settled | [core-503 and 504](bugs/core-503-one-sink-decided-what-was-settled.md) |
| A write's key and request were made anew, and not held against the first | [core-507, clients-511 and tools-508](bugs/core-507-named-keys-went-by-the-run.md), [core-510 and tools-509](bugs/core-510-a-waiting-write-changed.md), [shadows' writes](bugs/shadow-writes.md) |

## The oracle

`crates/tarn/tests/bank` drives one task as a worker does, against a bank that acts once for each key. It was written first. With the lookups of f3504233, its 96 seeds gave this:

| breach | seeds |
| --- | --- |
| A read and a write of one key changed places | 83 |
| A key's writes acted out of order | 52 |
| A shadow wrote without consent | 47 |
| A 409 of Tarn's own making ended as a refusal | 45 |
| A payment had two keys | 25 |
| An attempt began without a lease | 23 |
| A payment had two requests | 8 |
| A receipt showed another amount than the bank's | 7 |
| The job stopped for a read that was no longer asked | 4 |

The new code passes 1,500 seeds. The test runs on the real clock, since Tokio's paused one is a feature that would build every dependency twice. So a seed fixes the story and not its timing, and the judge allows any timeout.

## What renews the lease

| option | result |
| --- | --- |
| Any tick of the present epoch | The first plan, on the belief that a leader which hears only a minority withholds its ticks. It does so only for two silences, and then goes on, as it must while etcd is away. A coordinator often shares a host with a worker, and so is cut off with it |
| No lease, with each write taking its seat in a step that must be settled | Not built. A seat would idle for a commit |
| **A tick that moves the frontier, counted from when it was sent** | Chosen. The frontier needs every primary and standby of the epoch, and does not need etcd. The price is that writes in a queue also pause while another worker is being replaced |

One case is left. If the leader and every primary and standby are cut off together, and still reach the ledger, their frontier moves while a rollback elsewhere replaces them. Nothing new is settled there, but the queue is worked off, under the usual keys.

## When a 409 counts

| option | result |
| --- | --- |
| Shortly before the call's timeout, as before | Wrong for a service that takes over nine tenths of the timeout, or after a late error, since the doubt ran from the first attempt |
| Never, where there may have been an earlier attempt | Never wrong, but each true refusal after a lost answer would end as a timeout |
| **If the attempt began a whole timeout after the last that may be under way** | Chosen. That is the last error, or a lease after the takeover. A call that meets such a 409 gets a later deadline, once, so that the deciding attempt fits |

## Order

A key's queue is on the event loop, beside the lanes, and a write's turn comes in the step that logs its predecessor's reply. A queue on the calling thread would save that step, but would have to be told of every read.

- A write also waits for its key's earlier reads. Otherwise a statement could show a payment that the output has after it.
- After a read or a timeout, the next write waits until that reply is settled. Otherwise a successor could make the earlier call again, after the write.
- A limit on one key's open writes was weighed, to shorten a stop while the service is away. It would hold up the task's other keys at each burst, and one step can bring thousands of records past it. So `waiting_max` stays the only bound, and the status names the stage.

A Python job under `tarn run` took this many seconds for a burst of writes, in three runs of each in turn, on three crowded cores. f3504233 was a release build, and the new code was at opt-level 1, so its figures are upper bounds.

| keys | writes | the service takes | f3504233 | one open write |
| --- | --- | --- | --- | --- |
| 1 | 2,000 | no time | 0.13 to 0.21 | 4.8 to 5.4 |
| 1 | 1,000 | 5 ms | 0.12 to 0.14 | 6.6 to 6.9 |
| 100 | 10,000 | 5 ms | 0.64 to 0.74 | 1.2 to 1.6 |
| 10,000 | 10,000 | 5 ms | 0.48 to 0.71 | 0.47 to 0.80 |

So a key pays about 2 ms for each write beyond the round trip. A million reads in a `TestRun` took 4.12 billion instructions with the old lookups and 4.09 with the new, built alike. Kestrel itself was not timed.

## Any sink settles

The second sink of a vertex commits the frontier once a call has waited half a silence for that, and twice as many join in after each further half. Having all join at once would cost a wide job hundreds of commits for each wait.

The wrong guess was that safety does not depend on which sink commits. Only the first was kept from [standing in](stand-ins.md), and a stand-in's batch can pass for its predecessor's under another frontier.
So the other sinks settle only by a bookmark, which no stand-in's can pass for, and a stand-in is never asked.

## The known issues, tried again

| case | verdict |
| --- | --- |
| Each run of a backfill charges again | Mended for named writes, whose keys now go by the job's name. A derived id comes of a row's place in the files, and two backfills of other files would share those and lose charges. There `--allow-writes` stays the consent |
| Calls made again, new names, old names | [The facts are still gone](named-calls.md#what-is-left), or are in the user's code. A write that waits in the savepoint is now held to its request, but one that is read again has left nothing to compare with |
| Second answers | The two answers are the same record with the same id. Only the job's state could tell them apart, and it has not kept the difference |
| An answer with no length | A whole `12` and a cut `123` are the same bytes and the same end of the connection. [Asking again was built twice](bugs/clients-308-cut-answers-and-urls.md), and did more harm |
| record-203, 206 and 207 | Read again, with no new idea. Nothing was built |
