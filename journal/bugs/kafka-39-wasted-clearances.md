# kafka-39: at a slow broker most fetches that should clear batches were wasted, and output all but stopped

**Ended.** [Tripwires](../tripwires.md) replaced the clearances, and the fetches that one sink makes at once [share a request](../tripwires.md#fewer-fetches). The rest of this page is how things stood before.

**Showed.** In [the check of the promises](../../bench/results/earlier-promises.md), with real processes: three workers, four outputs of 48 partitions, 40 inputs a second, and a broker that served a fetch in 40 ms, one at a time.
After a takeover almost nothing came out until the broker was prompt again, 55 to 125 s later, three times of three. Nothing was lost or doubled.

**Cause.** Both parts came with [kafka-4](kafka-4-forgotten-fence.md)'s clearance, and [kafka-38](kafka-38-clearances-late-by-their-own-queue.md) mended too little of the first.

- Each batch had to learn for itself that the broker was slow. It began with one turn, and after each late answer it waited behind all the others. So the broker's queue stayed over three seconds,
  and in one run's trace most fetches of receipts were repeats.
- The three seconds that an accepted batch earns were counted from before its own wait for a clearance. After a long wait it earned nothing, and what had piled up behind it queued for another fetch.

**Fix, in part.** The back-off is kept for each broker (`client/turns.rs`). A late answer doubles the turns that every fetch there takes, including those that already wait, and an answer within a second halves them.
And what a batch earns is counted from just before it is first sent. The same signs clear a batch, each for three seconds from before its request left, and a quiet partition's receipt is still fetched first.

A fresh bookmark could have cleared a batch whose receipt was found late. That was not done: the partition might have lost its last batch while the answer was on its way, and the new one would hide that.

**Test.** In the Kafka suite's `slow.rs`: `a_late_answer_to_one_batch_makes_fewer_fetches_go_at_once_for_all` and `a_batch_that_has_waited_long_for_its_clearance_still_clears_the_next`.
Both look at the fetches that reach a proxy, and judge them only if the broker itself has not stalled. Both failed without the fix, and passed 20 times of 20 with it, on crowded cores.

With real processes, a worker was killed while the broker was that slow. These are the inputs that were done, of about 4,200:

| seed | | 10 s later | 30 s | 50 s | 70 s | 90 s |
| --- | --- | --- | --- | --- | --- | --- |
| 40312 | Before | 521 | 521 | 522 | 626 | 653 |
| 40312 | After | 628 | 628 | 963 | 2,581 | 3,453 |
| 40311 | After | 651 | 651 | 1,022 | 2,806 | 3,611 |

**Cost.** After one late answer a worker clears 16 of that broker's quiet partitions at a time, and as few as four after three. It stays so until answers take under a second. Not measured.

**Still open.** At such a broker a takeover is still slow: output resumed after about 45 s, and the worst wait was 71 s. It then kept pace, about 20 s behind.
The fault that first showed the bug, 40300's pause of a worker, gives output 40 s to flow again, and **still counts as a stall**: an input waited 53 s, until the healing.
An open takes two or three fetches for each partition that it
has listed, and a quiet partition takes one for each batch. The fetches of opens and of patrols take no turns. Only asking for many partitions in one fetch would make them much fewer, which was not tried.
`a_takeover_does_not_take_a_fetch_for_each_partition`, in `slow::known_issues`, is expected to fail. It counted 66 fetches for 32 partitions, 20 times of 20.

**Checked.** A review read the clearance and the turns, and found no batch that a replaced writer could newly send, and no turn that could be lost. It did make the first test fail, by pausing the broker for 9.5 s.
The tests now allow for that: the first passed six such runs of six, all three passed 20 times of 20 on crowded cores, and the two still fail without the fix.
