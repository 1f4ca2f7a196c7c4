# The fraud example, and how it is checked

**The problem.** Avro, rolling aggregates, tables, broadcast state and loading first were each tested alone, by models that
were written with them. A fraud team uses them all at once, and trusts a batch query.

**The choice.** `examples/fraud` shares nothing with its check. Confluent's Python client writes the input and reads it back,
and PostgreSQL computes every row from what is in Kafka, with `RANGE` windows. The test runs the scripts that the README gives a
user. Times are whole half-minutes, so that ties and both ends of a range are common.

| option | why not |
| --- | --- |
| A generator in Rust | It would share its Avro library with the job, and Tarn has no producer for users |
| Comparing with the generator's own rows | It would not notice a message that never reached Kafka, and users could not point it at their data |
| Rules that count from when they arrive | No batch query can say which payment was the first to meet one. A rule has a time from which it holds |

The job reads a backlog of 200,000 payments in about a second, so a kill cannot be aimed at the middle of it. The backlog's
test therefore takes no checkpoint: each of its two rollbacks replays the loading and the backlog, whenever it comes.
`features.rs` beside it holds a job still, in the load and in the backlog, and kills it there.

**What joining the parts showed.**

- `WithMetadata` and `Changelog` did not hand a schema registry's answers to the formats inside them, so neither could hold
  Avro. Only a message's value waited for its schema, and not its key. The example's profiles have Avro keys for that reason.
- Sorts and broadcast state did not refuse types that need field names.
- A collection of such a type failed at its first write, since a stage opens collections only as it runs. Its elements now get
  their names unasked. Records and keyed values do not: they are on the path of every record, and a wrapper shows what they cost.
- The status warned that the history held back the watermark, long after it had handed event time on.
- A job's description could not fail, so a missing `SCHEMA_REGISTRY_URL` was a panic. There is now `try_main`.

**Cost to Kestrel.** None was found, but the measure is rough. `saturate` ran through Kafka on four cores of an overloaded EPYC
VM, at `1d50ed8` and with all these features, in turn ([the runs](../bench/results/cost-of-features.jsonl)). The host's load moved both
by a factor of two, so a loss of a few per cent would not show.

| thousands of payments for each core-second | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 106 | 128 | 138 | 88 | 92 | 184 | 213 |
| after | 107 | 128 | 128 | 128 | 86 | 207 | 210 |
