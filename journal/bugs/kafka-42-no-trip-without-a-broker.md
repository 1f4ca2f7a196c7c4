# kafka-42: no wire could be tripped while one of three brokers was down

**Showed.** On Kafka 3.9.1 with ZooKeeper, one of three brokers was killed, and then a worker. Its sink was not opened again in the half minute that followed, and the status said "Replication factor: 3 larger than available brokers: 2".
Beside it, a job of 72ae7e51 went on. Only the broker's return would have ended the wait.

**Cause.** A topic of [wires](../tripwires.md) got as many replicas as the bookmarks. A cluster with ZooKeeper places new partitions only on live brokers. One without also uses those that are down, unless they have been unregistered, so no test had met it.

| option | verdict |
| --- | --- |
| Ask for fewer replicas once three are refused | Too late. The hour's topic may exist already, and its new partitions must have as many replicas as its first |
| One replica | Its partitions would be offline while their broker is down, which is an alarm in most clusters |
| **As many as a bookmark needs in sync: two of three** | Chosen. A sink that cannot trip a wire could not write a bookmark either. The topic has `min.insync.replicas=1`, so that it sets off no alarm |

If a managed service refuses that, the topic gets three replicas as before.

**Test.** `topics::a_sink_is_taken_over_while_too_few_brokers_are_left_for_a_topic_of_three_replicas` unregisters a broker, and has a policy insist on three replicas for a second job.
On the cluster with ZooKeeper, a job then went through three takeovers, two of them with a broker dead, and wrote each of 104,440 messages once.
