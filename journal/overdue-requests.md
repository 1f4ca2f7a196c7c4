# Judging each request to Kafka by its own age

## The problem

The client judged brokers, and not requests. A broker was *lost* after 0.6 s without any answer, and when it answered again, everything in flight to it was given up. Otherwise a request had ten seconds.
Both halves went wrong.

- **A connection that died alone was waited for.** A host rejected a broker's packets for 0.2 s, so the broker closed a fetch's connection, and the worker never heard. Other connections vouched for the broker. Input stopped for 10.2 to 10.9 s, in 10 of 12 cuts.
- **A sound connection was given up.** A broker that stopped for 2 s in every 2.1 came back every 2.1 s, and each time its writes were abandoned. An abandoned write needs a trip and a search, each of which waits for that broker again.
  Payments that touched it waited 6.3 and 10.7 s, where a plain relay waited 2.05.

The rule had been written for healed cuts, after which the kernel's retries are seconds apart. It could not tell those from a frozen broker.

## Options

| option | what it gives | why not |
| --- | --- | --- |
| A shorter timeout | Everything, late | It abandons writes to every slow broker, which is the second fault |
| Send any overdue request again | Reads | A write of the default sink may not be repeated without a trip. A broker that is slow at fetches would get twice as many |
| TCP keepalive | A reset from a closed connection | Its unit is a second, and the goal is under one |
| Urgent data as a probe | The same, at any time | A middlebox may clear the flag, and Linux moves the first such byte into the stream when a second comes |
| A whole request behind the overdue one | The same | Each costs a slow broker a request, and its answer lies in the way of the next |
| **One byte of the next request** | The same, and unacknowledged bytes during a cut | Chosen |

## The choice

A request is overdue after its long poll, if it has one, and the time that few of the ledger's writes exceed: 0.1 s at least, and 1 s at most.
Its connection is then *prodded* with the next byte of an `ApiVersions` request, every 0.1 s at first and then ever less often. A broker reads nothing from a connection while it owes an answer there, so that costs it nothing.
The request is finished, and its answer dropped, when the connection is next borrowed.

The kernel then has something to report. A closed connection is reset. One that is cut off shows retransmissions in `TCP_INFO`, and its request is given up once two have failed and the broker has answered a later request.
A frozen broker's kernel acknowledges every byte, so its requests are kept. `kafka/client/vigil.rs` has all the rules.

A proxy hides all that, so a read is also sent a second time, once the broker has answered a later request *of its kind* or has come back from being lost. The first answer counts.
A write that a proxy swallows still waits for its timeout. Before, it was given up if the whole broker had been lost, and that is the one case which has become slower.

## Futures that were parked with a lock

A source's `watch` stopped polling its look for new partitions while it published offsets. That look held the lock at which every fetched batch asked the same question, so one slow replica of `__consumer_offsets` stopped all input.
Publishing now has a task of its own.

Every `select!`, and every timeout around a borrowed future, in the connectors, the worker and the coordinator was read for the same mistake. There were two more, both in the default sink's pump.
It left its requests unpolled while it read a topic's limits, and during its pause after a refusal. Any of those requests may hold the lock on the process's metadata. Neither has been seen to strike, and neither has a test.

A source that feeds only a read mark no longer asks after each fetch whether the topic has grown. The mark goes by its own list of partitions, and by no message.
