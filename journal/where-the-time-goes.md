# Where the time goes at the target

[Two runs](the-target.md) have carried 2,500,000 payments a second on 600 workers, and neither can say where its time went. No payment was traced, and nothing ran
through the same brokers without the engine.

## The question

This was written before any machine was borrowed. One machine cannot answer it: there a replicated write has no network, 600 workers do not fit, and all processes stall together.

**At 600 workers and 2,500,000 payments a second, how much of a payment's wait is Tarn's, what do the machines wait for, and which are last in a start, a checkpoint, a takeover and a rollback?**

| run | size | what it decides |
| --- | --- | --- |
| A rehearsal | 16 workers on four machines, and three brokers | Whether the plans, the faults and the table work on separate machines |
| The control | 16 relays, 30 brokers and the full rate | What Kafka and these machines cost with no engine |
| Calm, and then faults | 600 workers at parallelism 512, with small state | What Tarn adds, and whether its machines are busy, waiting, or held up by a few |
| A rollback | The same | What a rollback takes at this size, where none has been seen |
