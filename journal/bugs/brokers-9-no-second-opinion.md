# brokers-9: a quiet partition was not fetched while every other broker was down

**Found by** reading, in the test of clients and connectors at 52b77b7e.

**Showed.** With `idle_after`, the reader of a quiet partition asks another broker whether its leader has been replaced. If Kafka still listed others and none answered, as with two brokers of which one has just failed, the reader fetched nothing until it gave that question up, after twelve seconds. Nothing was lost.

**What was tried.** On two real brokers with one killed, messages waited 13 to 16 s, but they did so without `idle_after` too: that cluster had lost its controllers' quorum, and a part of the ledger. So only the test below shows this cause by itself.

**Cause.** The question was a part of the fetch.

**Fix.** It is asked beside the next fetches, and dropped when one brings something. The reader says that there is nothing more only once it has the answer, so the partition is not idle meanwhile. An answer that comes over a second after the leader's last counts for nothing.

**Turned down.** Giving the question up after a second or two. Messages would still wait that long, and a slow second broker would keep every partition from being idle.

**Test.** `a_quiet_partition_is_still_fetched_and_is_not_idle_while_every_other_broker_is_down`, in `tarn-connectors/tests/kafka/deposed.rs`.
