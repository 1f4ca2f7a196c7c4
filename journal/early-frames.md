# Frames that leave early

## The problem

A source and its partner run on one worker, so a consumer on another host cannot stand in for the standby, and rule 2 made every frame between the two wait for a round trip. The partner then missed the round, and stepped a period later.
Earlier trials on 60 workers traced 11 to 12 ms for that hop inside one process, and 24 ms at the period of 600 workers. A trial that simply let those frames go took 0.2 ms. It relied on the link to deliver the two tasks' steps in order.

## What can go wrong

The two primaries die together, so the frame itself orphans nobody. The danger is that a step of the *consumer* survives without the producer's step that made its input. The new producer then fails rule 8's check,
and one failure becomes a rollback. The consumer's step can get out in three ways.

| way | rule | seeds of 8,000 that roll back without it |
| --- | --- | --- |
| To the standby, when the producer's message is lost or overtaken | The message names how much of the producer's log the standby's worker must hold. Otherwise the standby treats it as lost | 6 (`StepsInOrder`) |
| Carried by the consumer's own frames | Those frames wait until the producer's step is safe | 2 (`DebtsFirst`) |
| From a fellow standby to a new primary, if the fellow dies between its answers for the two tasks | With several standbys, the consumer's steps are sent only once the producer's are safe | Found on paper; a scenario holds the case |

The earlier trial carried nothing, so it never met the second way. The ledger needs no rule, since a rollback replays only through a tick that both tasks have reported.

## Options

| option | why not |
| --- | --- |
| Trust the link's order | A connection that is reset loses any part of what was in flight, and the first row above follows |
| One flow of steps for both tasks | Flows are numbered for each task and incarnation. They would have to merge and part as standbys move |
| Acknowledge in order, but keep the steps as they come | A promoted standby replays all that it holds, acknowledged or not |
| Always send the consumer's steps after the producer's are safe | Two round trips in a row. It is the rule for several standbys, where it still saves the period |
| Let every frame within a worker leave early | In a shuffle, one record in N would save a round trip, and the consumer's other records could no longer carry decisions |

So a channel is early only while it has more than half of its producer's unconsumed bytes. That needs no knowledge of the job, and it picks the channel to the partner when the input is already partitioned by the first key.

A standby that has refused steps is not sent them again until their debts are paid. Sending them at once would only have them refused again, and then wait for a probe.

In 2,000 seeds, frames left early 18,665 times, and standbys refused steps 942 times.

## What it gains

Three runs each of Kestrel through Kafka, on one EPYC machine, without early frames (c07874a5) and with them (373d9b8d). The first run without them was on a busy host.

| | without | with |
| --- | --- | --- |
| 32 workers at 40,000 a second: median wait, ms | 86, 86, 91 | 73, 72, 75 |
| the same: p99, ms | 125, 125, 138 | 114, 113, 117 |
| 8 workers at 40,000 a second: median wait, ms | 50, 28, 28 | 27, 28, 30 |
| 8 workers, saturated: thousands a second | 698, 819, 785 | 772, 833, 773 |

So it saves a period where workers have one, and changes nothing that can be measured where they step in every round.
