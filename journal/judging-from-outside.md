# Judging a run without storing it

A minute at a million payments a second is 6 GB of inputs and 12 GB of verdicts. The clients share a machine with the
engine, and whatever they do during the run can show up in the waits that they measure.

## What was chosen

- **Inputs are made again, not kept.** Each is a pure function of the seed and its number. `mix` can be inverted, so an
  `id` is both unordered and a way back to the number.
- **The reader keeps a 64-bit fingerprint of each message, and checks nothing.** Rule 8 demands a second reading anyway.
  The checker judges that one after the drain, and the fingerprints show that it equals the first.
- **One request in flight for each lane**, over Kafka too. Then a key's order is the order of numbers, and the inputs
  whose fate is unknown are always a lane's last ones. So a merchant's flags are always a prefix of those sent, and the
  checker has no subsets to try.

Two options were turned down without being built: spooling verdicts to disk, which would compete with the engine's own
syncs, and checking cards as verdicts arrive, which puts a cache miss for each verdict on the measuring path.

The price: if the second reading differs, the checker can show the new message and its place but not the old one. And
the output must still be there at the end, so a run cannot outlast the output's retention.

## Measured

On six cores of a shared 32-core Xeon VM, which also ran the server, with no engine in between. One run each.

| | rate | load generator | reader | memory |
| --- | --- | --- | --- | --- |
| embedded log on tmpfs, reading the payments back, 60 s | 1,200,000/s | 0.96 cores | 0.11 cores | 595 MiB |
| one Kafka broker, with a relay that makes a verdict of each payment, 10 s | 500,000/s | 0.74 cores | 0.30 cores | 109 MiB |

The checker took 36 s and 6.1 GiB for 50 million verdicts in eight partitions, read from memory.

With the relay on the embedded log, 1,000,000/s was offered and about 690,000/s came back. The load generator used 0.8
cores and the launcher 2. Whether the relay or the log was the limit was not found out.

## Rule 9 needs bounds, not readings

The terminal stage reads no clock, so nothing says when a timer was set. But a payment passed the terminal after its own
`t_merchant` and that of every payment before it there, and before its own or any later verdict was seen. A timer is
blamed only if it is wrong for every choice of moments within those bounds. So a slow machine cannot cause a false alarm,
and the test grows sharper as waits get shorter.
