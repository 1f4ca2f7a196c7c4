# kafka-45: a trip waits 30 s for a controller that has fallen silent

**Open.** It came with [tripwires](../tripwires.md), and loses and repeats nothing. The campaign's `--doubly` found it.

**What shows.** The broker that leads Kafka's controllers loses power. The default sink's writes go unanswered, so it must trip its wire before it goes on.
Three brokers that were controllers too had a session timeout of 4.5 s. The three builds ran side by side, three times, on a machine whose load was 200 to 260 on 32 cores.

| build | output waited |
| --- | --- |
| 72ae7e51 | 10.7, 8.3 and 15.9 s |
| With tripwires | **38.9, 40.1 and 40.8 s** |
| The same, with `controller.socket.timeout.ms=3000` on the brokers | 14.4, 11.0 and 21.4 s |

The wait can also come later. In one run a broker was cut off from the others, and output resumed after 14 s. Seven seconds after that a worker handed its tasks over,
and output stopped for 33 s, with "Kafka did not create partitions of ... in time". Both sound brokers began to refuse the wire at the same moment, 31 s after the handover. 72ae7e51 waited 4.6 s there.

**Cause,** inferred from those times and from the setting's effect, and not from Kafka's code. A trip creates partitions, and a broker passes such a request on to the controller, over a connection
that is not the one for its heartbeats. That connection still leads to the former controller. Nothing resets it, so the first request waits out `controller.socket.timeout.ms`, and the others queue behind it.

**Not explained.** While a broker that clients still reached stayed cut off from the others, later takeovers cost 10.7 to 19.6 s in five of nine steps of three runs, against at most 7.4 s in two runs of 72ae7e51.
A guess is that a worker which has just started takes that broker's word for who leads, and spends a request timeout on a trip there.

**Why the fault suite missed it.** `broker-away` has passed with waits of 62 to 70 s for a frozen broker, with and without tripwires, so it cannot show one of 40.

**What was not tried.** Asking several brokers at once would help only if one of them has no such connection. A writer whose broker Kafka has dropped might go on without a trip, but that needs a new argument for safety.
Neither `sink=transactional`, which has no wires, nor controllers on machines of their own, nor ZooKeeper was measured.

**Test.** `bench/audit/campaign/lost_controller.py` exits with 1 if output waits over 25 s, which is the campaign's limit for a stall. It needs root, and `make test` does not run it.
