# The ledger's partition and thread, and the Kafka client's fixed cost

## One partition of the ledger for each worker

**The problem.** A task's number chose its partition, on the assumption that tasks are dealt out to workers in turn. But sources are then moved to their [partners](partners.md). An earlier trial of the real placement found a worker's
tasks in 2.5 partitions at 600 workers, and the target's run made 4.5 requests for each write, in place of two.

| option | verdict |
| --- | --- |
| Derive the first placement again wherever it is needed | Nothing is stored, but any change to placement would lose a running job's ledger |
| The writer's own partition, with a list for each task of those that it has used | It stays at one request however tasks move, but the lists must be trimmed in step with the ledger |
| **A group for each task, by its first worker, kept in the assignment** | Chosen (`placement/ledger_groups.rs`) |

A test of the placement gives each of 600 or 1,000 workers one group. A group has at most 16 tasks, since a rollback reads a whole partition for each task. A task keeps its group when it moves, so a worker that has taken tasks over
makes more requests until they return or the job is reshaped. Requests have not been counted in a large job.

## The ledger's thread

Each request already had a connection to itself. But one thread sorted and compressed output, decoded input and wrote the ledger, so a backlog of either held up the write that every payment waits for.
The ledger now has a thread. That alone is not enough: Tokio notices a socket's answer on the runtime that opened it, so the pool lends a connection only to that runtime. The gain under a backlog has not been measured.

## Requests and wake-ups

At 4,200 payments a second for each worker, the thread for stores took 23% of the worker's CPU. Of that, 47% was in `epoll_wait`, a fifth in the loopback's TCP, and 11% in `memmove`. So the count of wake-ups and requests matters most.

- **Commits.** The first of a worker's sinks sent its batch at once, and the others followed in a second request. The sender now yields once, so that all the sinks which have been given a commit join the first.
- **The ledger's write** is begun by the event loop itself (`eager.rs`), and becomes a task when its answer comes.
- Rare paths of a commit's and a fetch's futures are boxed. That is in every row below, and was not measured by itself.

These are two runs of each in turn, of `tarn-bench steady --workers 3 --parallelism 9 --rate 3000`, with one broker, on four crowded cores. Each row adds one change to the row above. Figures are for one worker and one second.

| | TCP segments to Kafka | runs of the two threads | their CPU, ms | the worker's CPU, ms |
| --- | --- | --- | --- | --- |
| Before | 627, 579 | 1,368, 1,171 | 100, 108 | 322, 346 |
| Commits together | 527, 520 | 1,259, 1,230 | 87, 98 | 292, 323 |
| The ledger's own thread | 522, 502 | 1,312, 1,234 | 103, 107 | 333, 349 |
| Writes begun by the event loop | 513, 517 | 1,282, 1,267 | 94, 95 | 328, 341 |

**So the worker's cost is as it was.** Sending commits together saves about 8%, and the ledger's thread costs about as much.

**A wrong guess** was that beginning a write on the event loop would halve the ledger thread's wake-ups. It halved that thread's CPU, partly by moving it, but its runs only fell from 217 to 198.
The likely cause, not confirmed, is that the request's timer is earlier than any other on that runtime, and so wakes it. Having the broker pace fetches, by `max_wait_ms`, would save another timer, and was not tried.

## Connections

A worker kept four connections warm to every broker, and closed none below 256. That is 4,000 for each broker at 1,000 workers, where a managed service may allow 3,000. A takeover's requests spread over the brokers, so a worker now keeps
three to each of up to five brokers, down to one from twelve brokers on, and one more for the ledger. It closes any other after 30 to 60 s without use. A takeover on many brokers may so need a handshake, which was not timed.

## An output that gains partitions

An output kept its first number of partitions for good, so that keys never moved. Following the topic at once would have a successor look for a frame's messages in other partitions than its predecessor wrote them to.
At a reshaping all output is committed and the pins are copied anyway, so the new number is taken there. An option for that was turned down: whoever adds partitions expects them to be used.
