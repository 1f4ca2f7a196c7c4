# Floods of connections

## The problem

Every port accepted whatever came, and kept it. About 24,000 silent connections, with no certificate, killed a worker,
and 2,000 half-sent HTTP requests took the launcher to 1.1 GB. HTTP had no time limit on headers at all.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Shorter timeouts alone | The number of open connections is the timeout times a rate that the attacker chooses |
| Stop accepting at a limit | Whoever fills the limit keeps out the worker that a recovery is waiting for |
| Close the oldest stranger | A fast flood closes a peer that is one round trip into its handshake |
| **Close the oldest stranger of the address that has the most** | Chosen. A flood from a few hosts closes only its own connections |

One accept loop, `transport/listener.rs`, serves all six kinds of port. Its handler says when a connection has proved
itself. HTTP's trusted connections have a second limit of their own, because without tokens every request is trusted, and
with one shared limit a new operator would be the only stranger, and the first to be closed.

## Figures

From `tests/cli/floods.rs`, on one machine. Memory is the launcher's peak, with the floods in this order.

| flood | before | after |
| --- | --- | --- |
| 500 silent connections to each port, with 480 files allowed | all 480 files taken | under 360; a new worker joins |
| 2,000 unfinished headers of 400 kB | 1,089 MiB | 32 MiB |
| 2,000 unfinished headers of 60 kB, just under the limit | not measured | 200 MiB |
| 2,000 unfinished bodies of 400 kB | not measured | 324 MiB |

## What is left

- Handshakes still cost the processor's time, on the thread that issues ticks or calls the stores. Nothing measured that.
- A flood from a peer's own address, or from over a thousand addresses, leaves the peer only the time that 1,024 more
  connections take to arrive. The peer then dials again.
