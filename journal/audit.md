# The first audit

`bench/audit` tests the promises from outside, with a job, clients and a checker of its own. It was written from the
promises, `docs/` and the API's documentation, before the README and the pages on guarantees, Kafka, etcd and fleets
existed. The engine's code was read only to explain what it found. Everything ran on five cores of a shared 32-core Xeon
VM, up to five parts at once, and last on c6d3feb.

**No run lost, repeated or changed any output**, or showed a reader anything that did not stand. There were about
twenty runs of 17 to 22 faults each. On the embedded log on c6d3feb, a tolerated fault kept an input waiting for about
0.25 s after a kill, most of it the job's own lookup timeout, and 0.7 s after a pause, or 1.0 s at worst.

## Findings

1. **Input could be refused for ever** (fixed in d90952f). A source tells the store once a second how far it has read,
   and a new primary told only of partitions in which it had itself advanced. If the old one died just after reading
   `--backlog-limit` messages, the store went on answering 429, so there was never anything new to read. It showed as
   waits of 6.7 and 13.6 s in the part `choked`, and `stale_backlog` in `careless.py` reproduces it.
2. **A bad `--checkpoints` URL made `tarn run` restart its processes for ever** (fixed in df4f71f).
3. **A missing input topic is nearly silent** (open). `tarn run --kafka BROKERS -- loom --prefix typo` says "running,
   and protected", and the status has no error. The source retries, as it should, but says why only in its worker's log.
4. **A used folder and a job of another shape never end** (open). Delete `job.json` and give another `--parallelism`;
   changed code meets the same check. The coordinators exit with a good message, which the launcher prints, but it
   restarts them without end instead of exiting or reporting `failed`. It has also by then written the wrong parallelism
   to `job.json`.
5. **The two seconds were missed on busy cores** (open). With compilers on the same cores and a load average near 200,
   `kafka-wide` missed them six times, by waits of 2.7 to 11.5 s, and `flood` twice, with 4.3 and 5.1 s. On c6d3feb
   without compilers both passed, but `kafka` missed once: 2.28 s after a short pause, just after its three brokers had
   started, when a spell with no fault had waits of 1.25 s. That needs a quiet machine to settle.

Killing one of three brokers held output for 13.5 and 16.9 s. It held the plain Kafka producer for 13.1 and 14.8 s, so
most of that is Kafka's own. A fresh folder on topics that a job of the same name has written is refused, with the
remedy; on topics that were made again, or under another prefix, it runs.

## A wrong guess

A wait of 2.88 s after a pause of 2.5 s looked like a takeover that had waited for the paused worker. The clock readings
in the output showed that those inputs were sent just before the *next* fault, and ten pauses aimed at the same moment
gave 0.75 s at most. The audit now lets everything sent during one fault come out before it strikes again. The 11.5 s
above came just before a broker was killed, and is probably the same mistake.

## Not tested

- Separate machines, processes started by hand, network partitions, power loss, full or slow disks, and clock jumps.
  Without power loss, "200 only after fsync" is untested too.
- Fencing is judged by its effect on output. The audit does not show that a stale write was tried and refused.
- PostgreSQL, TLS and SASL, retention, added partitions, aborted input transactions, and consumer-group offsets.
- Relays and the report tree, `tolerate` 3, runs longer than two minutes, and bounds on memory and disk.
- That a stage which reads the system clock is caught, and the answers 408, 409, 413 and 503.
