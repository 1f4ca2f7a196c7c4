# Topics that survive a broker, on clusters that are not ours

## Outputs had one replica

Tarn created a missing output with the brokers' defaults, and Kafka's own default is one replica. Its own topics had three. In an earlier trial one of three brokers lost its disk, and 3,024 of 9,000 committed
outputs were gone, in both of two runs, while the status had said `protected`.

An output now gets what the ledger gets, or the brokers' defaults where those are stricter. Partitions, retention and the rest stay the brokers' choice.

For topics that exist already there were two options. Refusing them would stop every job on a cluster of one broker, and many whose owners have chosen as they did. So the leader warns, and looks again every ten seconds.
It compares replicas with what Tarn would ask for now: three, the live brokers if they are fewer, or `replication.factor`. So a single broker causes no warning, and a job that first started while brokers were missing gets one when they return.

## Managed services refuse settings

In earlier trials a broker with two of Confluent Cloud's limits refused Tarn's topics, for `max.message.bytes` and for `segment.bytes`. The topics' names are random, so they cannot be made beforehand.

| option | outcome |
| --- | --- |
| Ask for less everywhere | Rejected. A bookmark's reader goes through the newest segment, so small segments are worth having where they are allowed |
| An option for overrides | Rejected. The user would have to learn each limit from a failed start |
| On a refusal, ask for nothing optional | Rejected. One refused setting would also cost `min.insync.replicas`, and the ledger's pairs |
| Find the setting's name in the refusal | Rejected. Its text is the service's own |
| **Try each optional setting with `validate_only`, and keep those that pass** | Chosen. It takes about a dozen requests, once for each topic |

Retention, the cleanup policy and timestamps are not optional, and a refusal of those fails the job with the service's words. If a setting for safety is refused, the warnings above say whether the topic is safe without it.
This was tested against a broker with a policy of our own, and against no real service.
