# record-302: a replaced Kafka leader kept a partition idle

**Found by** the check of clients' records at 3acd9cf2.

**Showed.** 4 to 33 punctual records were late, after an idle partition's leader was cut off from the other brokers.

**Cause.** That leader went on answering that it had nothing, and the reader looked for another only every two seconds, perhaps by asking the same broker.

**Fix.** Such an answer counts only once another broker knows of no later leader (`kafka/client/deposed.rs`).

**Cost.** While a source with `idle_after` has quiet partitions, its process asks for that topic's metadata up to five times a second for each of their leaders. That was not measured. The read mark can still take a replaced leader's offsets.

**Test.** `a_leader_whose_successor_is_known_elsewhere_...` in `tarn-connectors/tests/kafka/deposed.rs`.
