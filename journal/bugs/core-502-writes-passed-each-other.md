# core-502: one key's writes reached the service out of order

**Found by** the test of the core on a real cluster, at f3504233.

**Showed.** With no fault, 61 of 200 withdrawals were refused, though the output showed each after its deposit.

**Cause.** A lane ordered only the records that leave. All writes of one commit were released together, and raced.

**Fix.** A key has [one open write](../writes-in-turn.md#order), which waits for its earlier calls. A read waits for earlier writes.

**Cost.** A busy key makes one write for each round trip and step. The page above has the figures.

**Tests.** `crates/tarn/tests/bank`. The audit also checks the order in which its service is called.
