# clients-605: one broker held up all of a gateway's requests

**Open.** Found by a test of endpoints on six brokers at 446ea3de.

**Showed.** One broker was frozen, and one request was for a partition that it led. For the next seven seconds, each call for another card got the `unconfirmed` fallback, though that card's partition had no replica there. Without that one request, 21 of 21 calls were answered during the same freeze.

**Cause.** A gateway has one append in flight for all of an endpoint's partitions, and tries it until the whole of it is stored (`send_requests` in `gateway/line.rs`).

**The likely fix.** Keep a queue and an append in flight for each partition, and mark each one's requests as stored by themselves.

**Test.** None yet, since it needs six brokers. These are the steps.

1. Start six brokers. Create the requests' topic with one partition on brokers 1, 2 and 3, and one on 6, 4 and 5. Put the replies and the dead letters on 1, 2 and 3.
2. Run a job whose requests go straight to `key_by("card")`, with a parallelism of 2. Find a card of each partition.
3. Pause broker 6, and send a request for the second partition's card. Then send requests for the first's.
