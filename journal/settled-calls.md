# A write waits for a commit of the frontier

## The problem

A call that writes is output, and Tarn treated it as a question. At 519d9e4a a call waited only if a stage on its way could choose its id, and then it waited for a complete cut. That left three faults.

| fault | how it showed |
| --- | --- |
| [skeptic-1](bugs/skeptic-1-another-amount-than-was-charged.md) | A `map` set an amount by the clock, the call left at once, and all workers were killed. The output showed an amount that was never charged in 8 runs of 8 |
| [record-204](bugs/record-204-the-way-changes-the-call-id.md) | A job that has failed goes on from its last committed output, and not from its last cut. So a mend took steps afresh whose calls had been made |
| [record-401](bugs/record-401-calls-wait-for-etcd.md) | A cut is complete only once etcd has it. With etcd paused for 12 s, none of 12 outputs came |

## Options

| option | result |
| --- | --- |
| Name each write, and delete the wait | It fixes the id and not the content. With a function whose id was perfect and whose call left at once, the output was wrong in 8 runs of 8, against 0 of 8 with the wait |
| Have every write wait for a cut | It ends the first fault, and widens the third. A call left 125 ms after its step at the median |
| Release calls at the frontier | In the simulator 81 of 2,000 seeds gave wrong output. A rollback replays only through what a sink has stored |
| Release calls at any tick that a sink has stored | Under local finality that is the sink's own. 150 of 4,000 seeds gave wrong output, since a rollback may drop steps below that tick |
| Release calls at the lower of that tick and the frontier | Not built. The frontier may pass that tick among workers that have been replaced, after the rollback has read the ledger, which nothing fences |
| Make each task with a lookup a sink of its own | Not built. It needs no word from the leader. But whether a call writes shows only in its request, so jobs that only read would open a sink at each takeover too |
| Have every idle sink commit the frontier | Not built. One call would cost a wide job hundreds of commits |
| **Have the first sink of each vertex commit the frontier while calls wait** | Chosen. One sink in all would be enough, but output for Kafka would then wait for a database that is away |

## How it is checked

With `--calling`, one link in three of the simulated job makes a call that shows its record's whole trail. The audit takes that trail as it takes committed output, so it knows nothing of ticks.
A call that left too early shows as history that was rewritten, and one that never leaves fails the run as stuck. Of 16,000 seeds, half of them under local finality and half with an operator at work, none failed.

Calls are not audited in runs whose ledger or output store loses what it had confirmed. A sink's count shows such a loss, and a call leaves nothing that could.

## What the wait costs

In a quiet Python job, 40 writes left this long after their steps, at the median and at most: 17 and 133 ms on the embedded log, 42 and 97 with the default Kafka sink, 51 and 76 with that sink under local finality, and 88 and 229 with the transactional sink.
Each is one run of an unoptimised build on a crowded machine. The wait for a cut had a median of 125 ms, on another day.

Under load and six rounds of kills, each of those four runs charged 5,760 to 7,620 payments. The output equalled the service's log, with one key for each payment.

## What had to change beside it

- **A sink's stored tick could fall.** A new sink stored its own worker's frontier, which may be older than the one that its predecessor stored. That did no harm to output, and would have taken back a settled step.
- **The default Kafka sink may write nothing for a commit,** if its partitions have the frames already, and it returns before a slow partition has answered. So the writer says what has been settled. A batch's header does that where there is a batch, since a bookmark for each tick would fill a compacted topic that every open searches.
- **A Python function that takes no key now waits too.** Tarn had taken it to read, which was a guess: it may send a payment's own number as its key. It needs no name, and `read_only=True` ends the wait.
- **A mend is held to the ids and requests of its writes.** The replay's checksum has them. Otherwise mended code could give a call that was under way another key or amount.
- **A 409 is doubted less.** No write can now have been made in a step that is lost. So after a failure only the calls that a primary inherits may be repeats, unless an import or a waiver has given steps up.

## Wrong guesses

- That the commit "takes a new kind of commit in each of the four stores". Three of them took a commit of no frames as they were.
- That the simulator had shown the need for the frontier under local finality when seeds failed without it. Those seeds were only stuck, because a task assumed that nothing is settled beyond its clock. With that assumption gone, the failures are wrong output.
