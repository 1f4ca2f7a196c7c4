# Keeping the order of requests

## The problem

Ten payments of one card, each sent once the last was `stored`, were scored in another order (record-207). Order was lost twice: gateways chose a partition by the id, and the job
shuffled by the id to find retries. Everywhere else, Tarn promises that a key's inputs keep their order.

## In the store

Two partitions have no order between them, so a card's requests must share one. But a gateway runs none of the job's code, and cannot compute a key.

| option | why not, or why |
| --- | --- |
| Sort by the gateways' stamps | Each request would wait for the read mark, which moves twice a second. Two clocks do not show an order anyway |
| Refuse an endpoint that feeds a keyed stage, until it names a field or says that it is unordered | A review proposed this. It stops every such job in Rust, and each in Python with a `lambda`, although their meaning is plain. It also has no answer for a job that keys by both card and merchant |
| **One partition for all, unless a field is known** | Right for any key, with nothing to declare. A field only spreads the work. A topic that a gateway creates has one partition by default anyway |

Python knows the field from `key_by("card")`, if no `map` comes before it. It does not infer one that has a default, a class with `__post_init__`, or a type such as `Decimal`, since two bodies could then have one key.
Each doubt falls back on one order for all, which costs throughput and never an answer. So does a misspelt `order_by`, since a missing field is one value.

On Kafka the message's key is still the id, and only the partition goes by the field.

## In the job

| option | why not, or why |
| --- | --- |
| Remember ids under the card | The stored ids would be lost at the upgrade, and an id that comes with another card would be scored |
| Number each card's requests in a keyed stage, admit by id, and `reorder` by card | The review's design, and not built. It takes two more shuffles, and two rows for each card that never go. An erasure of one of those rows would stall that card. `reorder` also counts as a wait, so ids would be kept eight minutes longer |
| **Number in the source task, for each task that reorders** | One more shuffle, and no row. Both sides count from 0 after a reshaping, since nothing is then on its way, so savepoints and old formats need no code |

A request waits for earlier ones of other cards too, but only while those are between the two stages. Retries and refusals pass as blanks.

A number could be lost only if a record cannot be encoded. That is tried before it gets one. If a type's own code fails later all the same, the read mark shows that the number will never come.

## Cost

The Rust example `authorise` took 1,000 requests a second for 8 s, of which the last 6 count, over 10,000 uneven cards. It had three workers and files in memory. Job, gateway and callers shared four cores of a busy machine,
and the runtime was built at opt-level 1. So only the differences mean much. The three took turns, three times, and every count was right.

| order | median, ms | p99, ms |
| --- | --- | --- |
| `unordered`, which has the stages of 519d9e4a | 23.4, 21.5, 23.0 | 43, 33, 40 |
| By card | 26.3, 24.1, 27.9 | 42, 39, 60 |
| One for all | 26.2, 23.9, 27.3 | 41, 45, 48 |

The highest rate that each can bear was not measured.

Under one order for all, one task decodes the requests and one runs the stages before the first `key_by`. Ids are still admitted by all tasks.
A Rust endpoint with no keyed stage has the shuffle too, since its stages are placed before that is known. It goes by id, so no record changes its task's index.

## Checked

A Python job on three workers took 13,500 requests over uneven cards, and a fifth as many retries. Four single workers were killed, and twice all, with a savepoint and a rescale between. Each request was scored once, in its card's order (one run).

## What is left

Requests that wait in two partitions have no order, and that is where a card's requests lie after a change of `order_by` or of the number of partitions, or when a gateway of 519d9e4a has spread them.
The order in which they were stored is then not recorded anywhere. A request has only its gateway's stamp, which is taken before the append and by that machine's clock, and a caller may send the next one through another gateway within a millisecond.

| option | why not |
| --- | --- |
| Sort by the stamps, but only around a change | A request that lies in the right partition may be the later one, so the job cannot tell from it that a change is under way. Every request would always wait for the read mark, for up to half a second, where a deadline may be a tenth. It would still be a guess across gateways |
| Refuse the upgrade while requests wait | Gateways keep nothing and know nothing of the job's version, so an old one goes on appending by the old rule afterwards. Partitions are added without Tarn |
| Set aside a request that lies in the wrong partition | Its caller has been told that it is stored, and will be scored. A wrong order would become a loss |

`test_waiting_requests_that_were_spread_by_another_rule_keep_their_order` is expected to fail.

## Wrong guesses

- **That the field could be the message's key,** as is usual on Kafka. A compacted topic would have kept one request for each card, or one in all.
- **That a step's arrivals could be sorted by number alone.** A backfill gives each source task a stretch of rows, so the tasks must go in turn.
