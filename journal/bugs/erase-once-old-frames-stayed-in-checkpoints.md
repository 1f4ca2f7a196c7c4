# erase-once: a checkpoint still had an erased key, in frames that were long consumed

**Found by** `test_debezium_erasure.py`, which failed once and then passed 940 times.

**Showed.** After "done", the last checkpoint had an erased row's text. It could happen to any key of any job that had a record shortly before its erasure.

**Cause.** A task's part has the frames that it does not know to be consumed. On a quiet channel the consumer says so only at its next sweep, a few times in a `silence`, and a sink likewise keeps frames until their commit is recorded.
An erasure replaced the state's files and took its five checkpoints, but never looked at frames. If those checkpoints fitted between two sweeps, each had the key's last records.

| try | leaks |
| --- | --- |
| The test's job as it was, with `--silence 10s`, on crowded cores | 0 of 2 |
| The same, with workers paused at random for up to 0.3 s | 0 of 40 |
| `--silence 100s` and no fault | 3 of 3, in the parts of the three producers that the row had passed |

So the race needs a *fast* erasure, and crowded cores hid it. The guess that the test was at fault was wrong, and so was the guess at a late upload. Nothing shows that the failed run had this cause, since its files were not kept, but it fits: that run had no takeover.

**Fix.** An erasure reads from a checkpoint how far each consumer and sink had come when the key was erased. It takes checkpoints until no part has an earlier frame, and only then replaces the files. Frames that nobody has taken are in flight, and are not waited for.
Hurrying the acknowledgements would have been quicker, but it changes the protocol, and proves nothing about a checkpoint.

A second slip was found by reading. A pruning removes nothing if a part of its checkpoint is missing or damaged, and yet it counted as done for an erasure. It no longer does. That has no test.
A cancelled upload that lands after the last pruning has not been forced, and is not ruled out. The next checkpoint's pruning would remove it.

**Test.** `test_no_checkpoint_keeps_a_record_that_was_done_with_before_the_erasure` in `python/tests/test_erasure_reach.py`.

**Cost.** The leader reads every part at least once more. A full erasure may wait for a few sweeps, and it waits while an output store is away.
