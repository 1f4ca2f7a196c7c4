# A takeover in a wide job

**The problem.** At [600 workers](the-target.md#d-600-workers) under local finality, a takeover took 400 to 600 ms after the eviction. At 60 it took 340 to 410, against 135 under global finality.
And nearly all output stopped while the leader was being cut off, although local finality needs no leader.

## The critical path

A lost machine has tasks of every vertex, so their successors wait for one another. For Kestrel that makes about fourteen trips in a row, each through a relay.

| stage | waits for | ended at 600 workers, median ms |
| --- | --- | --- |
| Assigned | A swap in etcd | 33 |
| Gathered | The slowest of 512 consumers. Then three or four more trips, since a new primary answers only once it has gathered | 249 |
| Replayed | A ledger write of the inherited steps, and three trips towards the sinks | 333 |
| Sealed | Three trips back, a ledger write, a read of etcd, and one more trip | It was not timed. The backlog was taken by 504 |
| First commit | Beside all those, the sink's open: some twenty requests in a row, and about five of them replicated writes | 458 |

The timeline in the status now has `sealed` too.

## What was changed

The local runs had 21 workers with relays on four crowded cores, under local finality, and a host of three was paused. Equal runs there differ by a factor of two, so only large effects show.

| cause | change | by itself |
| --- | --- | --- |
| **Two workers dialed each other at once.** Where both relays between two workers are lost, the two need a link of their own. Each wrote to the connection that it had accepted, and the other had given that one up on accepting its own. The question was asked again after 250 ms | An attempt that has begun runs to its end (`net/dialer.rs`) | For the two hosts that had shown it, gathering took 275 to 339 ms in 6 faults of 12. Afterwards it took 28 to 64 in all 8 |
| **Every worker wrote all its links every 6 ms** after any new epoch, and a fault makes about ten epochs. Each trip still waited twice for that time | Only probes and new primaries' letters are hastened. They go at once, or within 6 ms if they are on many links. All else keeps its phase | Within the noise here. It computes to about 6 ms for each of nine trips |
| **A seal's next stage waited** for a letter, a tick or a step, since a live task is not polled in between | A task is polled until its seal allows steps | Within the noise. It computes to a period at most for each stage |
| **The leader had told only some workers** of its last assignment | See below | |

All together, [on separate machines](the-target.md#the-last-runs) with larger brokers, the frontier moved after 85 to 174 ms at 60 workers. At 600, the seals were established 221 to 430 ms after the assignment, but the sinks' first commits were no earlier than before.

## Why output stopped without the leader

The leader evicted nine workers as it was being cut off, so its last assignment can have reached only some of the rest. By rule 1 the others held every letter of the new epoch, even those that they only relayed.
A payment passes about eleven workers, so a small share that is behind stops nearly all. A worker also holds only 16,384 letters, about half a second's at that rate. Later ones are lost, and are found by probes, which are rationed. We take that for the slow backlog, but no log of that run shows it.

| option | verdict |
| --- | --- |
| Relay letters of an unread epoch | A relay needs the assignment to find the reader, and the readers would still wait |
| Read the control store | Hundreds of workers would each read over 100 kB from etcd, just when a spare needs it |
| **Ask a worker whose letters are waiting** | Chosen, after 125 ms. That worker has a stored record, so this is no more than a late order. It is followed only if it descends from the asker's own record, within one rollback |

On the 21 workers, six were kept from hearing the coordinators, one was killed, and both coordinators were then paused for 3 s. Before, 1% of the output went on, and the worst wait was 4.2 s. Now all of it went on, and the worst wait was 1.06 s. That is one run of each. It has not been tried at 600 workers.

## Not built

- **Asking only the consumers that were carried something.** Hardly any decision is carried in a wide job. But the replay needs frames from nearly every producer, so it waits for the slowest machine anyway. And the answers are what rule 8 and the seals' argument stand on.
- **Sharing a seal before the consumers' checks.** The simulator shows that [the order is needed](local-finality.md#evidence).

## Wrong guesses

- **That the slowest of 512 machines explained the long gatherings.** They came on 21 workers too, and only for hosts whose cells lay in two rows. How many of the large run's were of this kind is not known.
- **That the backlog after a takeover passed slowly.** A fault's worst wait, 1.6 to 1.8 s in five of eight, was about a calm second's worst, 1.0 s, and the outage, 0.75 s. So nothing was changed there.

## The owner's check, beside the fence

A traced open waits for seven replicated writes in a row: the producer's epoch, two for the empty transaction, its marker, the probe that reads the claim, a bookmark, and the first batch. The trip of the wire runs beside the middle three.

The check of the owner and the claim came after all the fences. But it only has to show that no successor can have a lower epoch, and that is settled by the first write. So it now begins there, and one write and four round trips are off the path.
The simulator's sinks read the record at the very moment that they are numbered, which is the earliest that a real one can.

| from the decision until the first commit, ms | three runs of five kills each, in turn: their medians | the worst |
| --- | --- | --- |
| After the fences | 425, 275, 264 | 578 |
| Beside them | 285, 234, 239 | 323 |

That is three workers and three brokers on four crowded cores, in lightly optimised builds that also differed in other changes. Followers fetched every 30 ms, to make writes as slow as at the target.
The first run had cold brokers, so the gain is 25 to 40 ms. The bookmark cannot go beside the first batch, since it must name that batch's wire.
