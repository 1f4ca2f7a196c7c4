# The coordinator opens a cut by skipping ticks

## The problem

A cut has no barrier, so a task must be able to tell *from any tick that it sees* whether a cut lies between that tick and
its own clock. A frame can bring a tick before the coordinator's own message does, so a separate announcement comes too
late. The first design made every twentieth tick a cut and every three-thousandth a checkpoint. Working through it before
writing any code showed three costs:

- Cuts come on schedule whether or not the last has completed. When a standby or the control store is slow they pile up,
  and a task that jumps two of them may skip the one that was a checkpoint.
- A new standby needs one cut to start from and another to become promotable. With cuts 30 s apart, that is a minute
  without protection after every failure.
- Nobody can ask for a checkpoint now.

## What was chosen

A tick is `(epoch, span, beat)`. Beat 0 of a span is never issued, and names the cut. Odd spans open with a checkpoint. The
coordinator starts a cut by moving to the next even or odd span, whenever it likes. Every tick still says by itself which
cut precedes it, which is all that rule 5 needs.

It opens one cut at a time, and only once the last is stored as complete. Each epoch gets one at once. So no task skips a
cut, and under strain cuts grow rarer, which is when coalescing changes pays most.

Two smaller choices follow from the same wish to do less when busiest:

- **Cuts travel as one unbroken flow.** An abandoned cut is just a point in it that is never named, so "its changes go into
  the next one" needs no code.
- **A tail is sent once.** A cut leaves out the unconsumed frames that the previous cut had. Otherwise a backlog would be
  copied to the standby five times a second, for as long as it lasted.

The fixed schedule was not built, so there are no figures for it.
