# A worker is one loop

## The problem

A worker has a handful of primaries, as many standbys, and a link to every other worker. Something must decide which
thread runs what. Measurements of wide shuffles on small machines had shown that packets cost far more than bytes, and that
a saturated link layer delays even heartbeats.

## Options

| | for | against |
| --- | --- | --- |
| A thread for each task, and others for links | Uses every core of a large machine | Two hand-offs for each frame. Tasks flush apart, so a link is written once for each task. The simulator would not run the same interleavings |
| One loop, with steps sent to a pool | A slow step holds up nothing | The protocol must cope with a step that is half done at a cut or a fence |
| **One loop for protocol, steps and links** | No hand-off on a record's way. One write to each link in a round. The simulator drives exactly this | One core for each worker. A slow step delays the worker's other tasks |

Only the last was built. A large machine runs several workers with one host label, which costs more links but nothing else.

## What keeps the loop short

- **Steps size themselves.** Each task's budget in bytes halves when a step takes over 8 ms and grows while steps take
  under 4, because a byte costs far more when its state is on disk.
- **Waiting is done elsewhere**, on a thread for each kind: stores, lookups, copies of state, the sent log's files, and
  heartbeats. A heartbeat therefore shows only that the process lives. A stuck loop is found by its peers, whose probes it
  fails to answer.
- **Rounds are paced.** After a round that took a step, the loop sleeps out the rest of the flush interval unless a backlog
  remains. Without that, a lightly loaded worker would spend a round and a packet on every record.
