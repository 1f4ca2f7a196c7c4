# A tenth of the target

## The question

This was written before any machine was borrowed. One machine cannot answer it: there a replicated write has no network, a cut-off is only a signal, and all processes stall together.

**On brokers that are known to keep up, do 60 workers with default settings keep a payment's wait under 1 s through thirty faults, and what do they add to the brokers' own wait?**

| run | what it decides |
| --- | --- |
| The control | Whether these brokers and machines hold 250,000 payments a second for a minute with no wait over 0.5 s |
| Calm, and then thirty faults of workers and leaders | Whether the median and the p99 are under 160 and 350 ms, whether any fault costs 1 s, and whether sound workers are evicted |
| A frozen broker, and a forced rollback | Whether payments that do not touch that broker wait under 1 s, and the rest under 3 s. Which part of a rollback is slow even at this size |
| One worker on each machine | Whether fewer links and packets shorten the wait, as [the last run at the target](where-the-time-goes.md#what-to-speed-up-first) suggests |
| `--tolerate 2`, with two neighbours lost together | What the target's one setting costs |

Twenty machines are the fewest on which 60 workers have a core each, and 40 workers the fewest that use relays. The parallelism is 64, so that the default is local finality, as it is at the target.
