# Two passing errors of Kafka's that did not pass

**Found by** the new tests that strike each request of a scenario in turn (`tarn-connectors/tests/servers/saboteur.rs`). A proxy closes or holds the connection before or after the server has acted, sends nonsense, or gives one of the store's own errors.

| store | requests | faults at each | not overcome at first |
| --- | --- | --- | --- |
| Kafka, with the default sink | 63 | 9 | 8 |
| Kafka, with transactions | 54 | 9 | 6 |
| PostgreSQL | 35 | 14 | 0 |
| S3 | 23 | 10 | 0 |
| The embedded log | 18 | 5 | 0 |
| etcd | 9 | 14 | 0 |

| showed | cause | fix | cost |
| --- | --- | --- | --- |
| After one `UNKNOWN_SERVER_ERROR` in a topic's metadata, every call about it failed until something else asked again | The error was kept as the last answer, and is not one that brings a refresh | Such an answer is not used twice | None |
| An error in answer to the probe for tripwires failed the job, and blamed the broker's release | Anything but the expected refusal was final | It must last for three seconds | A broker that lacks the check is refused that much later |

**Not struck** are the schema registry, the claim of a new job, logins, and more than one fault at a time.

**Tests.** `any_one_fault_at_any_request_is_overcome`, in each store's suite.
