# Telling `reorder` of the gaps that Tarn makes

**The problem.** A job numbers each card's payments, spreads them by another key, and restores their order with `reorder`. One
payment became a dead letter on the way. In an earlier trial, the 10,000 later payments of that card then never came out, with no
warning and a lag of 0. `reorder` asks for numbers without gaps, but here Tarn made the gap. A reject and a late record do the same.

**What makes it hard.** The record dies as another type than the `reorder` takes, so in general nothing can compute its key or its
number. And a failed job is mended by adding dead letters and replaying its log. So turning them on may change no frame and no edge.

| option | why not, or why |
| --- | --- |
| A time limit on waiting | A queue, a slow lookup or a failure can hold a sound record for longer than any limit, and its key then comes out in the wrong order |
| Each record carries a ticket from the stage that numbered it, and a dead letter sends that on | Tarn does not know which stage numbers, so every stateful stage would count for every key. Frames would change when dead letters are added, and the replay would fail. It cannot help input that brings its own numbers |
| A barrier down every channel after a dead letter | It must start upstream of the failure, and nothing goes upstream |
| An edge from each stage to the `reorder` | The plan would change when dead letters are added |
| Try the job's key and number functions on the dead record | Immediate, but only where the type is the same, and [not exact](bugs/operators-43-trusted-dead-letter.md). **Built**, and kept only as a guess at the key |
| A watermark that says how much of what was read has arrived | Exact for numbers that the job gave, whatever the types. But it cannot tell a lost record from input that is out of order. **Built** |

None of the options that were turned down was built. The reasons come from reading.

**The choice.** A lost record makes a *notice*, which names the keys that are now *suspect*: its own, or all. Notices travel in the
frames, as records with a key that no record can have, so they are logged, replayed and cut like records and need no protocol.
A suspect key goes by the *read mark*: a source puts its clock in its watermark, and lookups, sorts and earlier reorders hold that back
as they hold records. A waiting record has a timer by the mark. When that fires, whatever was numbered earlier has come or is lost.
Five seconds are added, for the workers' clocks and for input that is a little out of order. If the record had not passed its last
`key_by`, its key is only a guess, and all other keys wait 35 seconds.

**Wrong guesses.**

- That one lost record could license one skipped number. A dead record may have stood for many numbers, and the wrong key can spend the licence.
- That a timer for the front of each line would do. A hot key with a dead letter each second would then fall behind for ever. And which
  record is at the front depends on when cuts shelved the others, on which nothing may depend.
- That the functions can be tried on any Python record, since all have one type. `it[1]` means something else two stages earlier, and
  names a wrong number without failing. So only records whose fields have names are read.
- That a record's number can be trusted wherever it dies, or at least where no stage with state lies ahead. Any stage may change it,
  so [no number is read](bugs/operators-43-trusted-dead-letter.md).

**The cost.** A job in which Tarn can take nothing out before a `reorder` has no marks, timers or notices. It compares two bytes for each
record that it unpacks, and tests a flag for each that waits. Any other steps twice a second while idle, and sets a timer for each record that waits.

**Checked.** Three workers took 120,000 payments at about 3,000 a second, over uneven keys, of which 1,176 became dead letters that showed neither key nor number. Nine workers were killed, which made
eight takeovers and a rollback. All 118,824 others came out once and in order (one run).

**Limits.** Input that is more than five seconds out of order can come out so, once its key is suspect. A stop between two records
[no longer counts](bugs/known-109-reorder-after-a-stop.md). A stage of the job's own that keeps a record in state for longer does not hold the read mark back.

## Details of the behaviour

`reorder` releases each key's records in the order of their sequence numbers, and waits for any that is missing. It drops nothing, and the status warns if a key has waited for 40 seconds. A waiting record holds the watermark back for up to 35 seconds.

Once Tarn itself has removed a record on the way, as a dead letter, a reject or a late record, `reorder` stops waiting forever. That record's key then waits 5 seconds for a missing number, and other keys wait 5 or 35 seconds, or without limit if the record had already passed the last `key_by`.
These waits count from when all earlier input has reached the stage, so no backlog, lookup or failure shortens them. Numbers that the job assigned, or that are in order in the input, therefore still come out in order,
unless one of your stages holds a record for longer than the wait. A record that is written later than that comes out after its successors. A gap of over a million numbers is taken for a mistake, and is not skipped. To test these waits, advance the clock a second at a time.
