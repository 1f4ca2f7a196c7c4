# Panes were merged out of order

**What went wrong.** A sliding window with a merge function could give later records before earlier ones, though all had come in order. A sum hides that. A list, or a first or last value, is wrong.
It took a savepoint, or a new version that added the merge function. No release had the bug.

**How it was found.** A Python job gathered ids into lists in five sliding windows, went through a savepoint, and was compared with a plain model. 4 of 8,952 results had the ids from after the savepoint in front.
The property test had missed it, since it sorts each value when there is a merge function, and the test of savepoints only counts.

**The cause.** Panes are ordered by their last window and then by their first, which is the order of time only for true panes. A savepoint wrote a block's lone pane as one row for each of its windows.
Read back, the row of the block's last window looked like the latest pane, so new panes went before it. Values that were folded without a merge function are ambiguous in the same way.

**Options.**

| option | verdict |
| --- | --- |
| Join neighbouring windows that have equal bytes as they are read | Equal hash maps need not have equal bytes, and an added merge function would still go wrong |
| Tell panes from other spans by their shape | A span that reaches the block's end may be either |
| A bit in each pane | Chosen |

A block without the bit goes on folding into each window until it is empty, and a savepoint keeps a block with the bit as it is, in `encoded`. So none of the panes are in the `windows` table, where before some were.

## Windows that end at one instant

This was found by reading. When a zone's clocks go forward, several windows end at the same instant. If they lay in two blocks, the later block's timer had been set first, and fired between the earlier block's windows.
Each value was right, but a stage that keeps a key's latest window could keep an earlier one. Now a block first closes the one before it, if that ends at the same instant.

The tests of both are in `crates/tarn/tests/jobs/sliding.rs`.
