# Failovers, tokens and gateways

This test of 446ea3de ran Python jobs as real processes, with PostgreSQL 15, Kafka 4.2 and Apicurio. It found six bugs, which are open: [clients-601](bugs/clients-601-a-commit-that-did-not-wait.md), [clients-602](bugs/clients-602-a-request-with-another-field.md), [clients-603](bugs/clients-603-avro-that-is-only-bytes.md), [clients-604](bugs/clients-604-a-widened-protobuf-number.md), [clients-605](bugs/clients-605-one-broker-held-up-a-gateway.md), [clients-606](bugs/clients-606-a-leaving-gateway-cuts-calls.md).

## What held

| what was tried | result |
| --- | --- |
| 15 failovers to a synchronous standby, under an insert and an upsert with two writers each. The primary was killed, stopped or frozen. Some came with a stalled standby, and with kills of workers, the leader or the launcher | All 82,240 records were in the tables or in `tarn_refused` once, and the tables agreed with a stream. Rows came again within 3.4 s of the promotion, but after 33 s if the primary was frozen |
| Two gateways with HTTPS, Kafka with TLS and tokens of six seconds, and the transactional sink. There were 12 acts: kills of workers and Kafka, a pause, outages of the tokens' provider, and new certificates | Each of 2,171 requests was scored once and in its card's order, with one answer, or was one dead letter |
| An outage of the provider for 50 s, with tokens of 30 s that expired at different times | The job warned, waited and went on, with no eviction |
| Tokens from a Python job's own code, through a checkpoint, a savepoint, a rescale, a stop and a start from the savepoint | Each succeeded |
| `POST /streams` from eight named clients, with ten kills of `tarn run` | All 17,808 messages were there once and in order, and 683 repeats were recognised |
| 26 odd exceptions and results in a stage of an endpoint | Each was one dead letter, and none stopped the job |
| An Avro schema that is looked up in Apicurio after a change of its fields' order, unit, scale or symbols | None got the older schema's id |

## Leads

- A frozen primary costs 30 s, though its standby has been promoted. The manual does not say so.
- A request that is over its topic's `max.message.bytes` gets the `unconfirmed` fallback, and so can the others of its append. That was seen once.
- By reading the code: if `pg_cancel_backend` ends a commit's wait for its standby, the server confirms the commit with a warning, which Tarn ignores.
- By reading the code: with several hosts, `passfile` gives all of them the password of the first line that matches any.
- If the primary restarts while another listed host refuses the login, the job fails and does not wait. That was seen once, with a standby whose `pg_hba.conf` rejected it.
- By reading the code: without `target_session_attrs`, a standby answers a worker's greeting, so a worker that alone has lost the primary is not replaced.
- By reading the code: one broker whose certificate has expired fails the job after three seconds, where an expired token only delays it.
- By reading the code: a request that gives a value for a generated column may stop the job as in clients-602.
- Not tried: Rust jobs, client certificates, poolers, Confluent's own registry, and the transactional sink on several brokers.
