# brokers-9: a quiet partition is not fetched while every other broker is down

**Open.** It was found by reading, in the test of clients and connectors at 52b77b7e.

**Shows.** With `idle_after`, the reader of a quiet partition asks another broker whether its leader has been replaced. If Kafka still lists others and none answers, as with two brokers of which one has just failed, the reader fetches nothing until it gives that question up, after twelve seconds. Nothing is lost.

**What was tried.** On two real brokers with one killed, messages waited 13 to 16 s, but they did so without `idle_after` too: that cluster had lost its controllers' quorum, and a part of the ledger. So only the test below shows this cause by itself.

**A likely fix,** which was not built, is to give the question up after a second or two, and to count the partition as not idle meanwhile.

**Test.** `known_issues` in `tarn-connectors/tests/kafka/deposed.rs`.
