# Simulating the default Kafka sink

## The problem

The simulator had its own imitation of [the default sink's](idempotent-sink.md) writer. A seed could show that the imitation was right, and nothing about the connector. The two had also drifted apart. The imitation learned a partition's end at once,
never raised a floor, named only one [tripwire](tripwires.md), and learned the next wire with the refusal. In the connector each of those is a request whose answer can cross a batch.

## Options

| option | outcome |
| --- | --- |
| Run the whole connector against a simulated Kafka | It would cover the open too. But it needs Kafka's protocol in the simulator, and a runtime that repeats exactly. Not tried |
| A state machine for the writer's decisions, generic over partitions, wires and batches | Chosen. It is `tarn_protocol::append::Appender` |

The machine decides which batch may be sent, what a bookmark lists, and when one is due. The connector keeps the encoding, sequence numbers, topic ids, receipts and the lease. A message is still written once, straight into Kafka's batch.
No stored byte has changed.

**The simulator still only models two things:** the open, which fences and searches, and the search for a batch whose attempt has failed. Tests against real brokers cover those.

## What the seeds now reach

| without | seeds of 2,000 that fail | kept by |
| --- | --- | --- |
| `SkipWritten` | 849 | the machine |
| `ListFirst` | 156 | the machine |
| `FloorBehindBatch`, which the imitation could not show | 81 | the machine |
| `NameWireFirst` | 4 of 4,000 | the machine |
| `FenceListed` | 430 | the model |
| `TripAtOpen` | 34 | the model |
| `TripBeforeRepeat` | 35 | the model |
| `PartialTarget` | 92 | the model |

The seeds found no bug in the writer. At first only one seed in 10,000 needed `NameWireFirst`, because a writer that had found its new wire sent nothing until its next order or bookmark. It now looks at its lanes at once.
