# A worker that gets a part of a core

**The problem.** [At tenth scale](tenth-scale.md#why-the-waits-missed), a machine whose host took 60 to 80% of its time never stood still for over 110 ms, and yet payments waited 1.4 to 2.6 s.
We had taken it that each stall cost a whole period at every hop. That was wrong. **The cause was background work, which took most of what the worker had left.**

## Finding it

Nine workers in phase, at 3,000 payments a second each, ran on four cores with [delayed packets](released-frames.md#a-rig-for-one-machine). One of them was disturbed. A worker there needs about 0.15 of a core.

| disturbance | p99 and worst wait, s |
| --- | --- |
| None | 0.20, 0.28 |
| Paused for 2 to 10 ms at a time, for 70% of the time | 0.21 to 0.25, 0.26 to 0.32 |
| Paused for 20 to 110 ms at a time, for 70% of the time | 0.34 to 0.40, 0.47 to 0.58 |
| A quota of 0.1 of a core, between checkpoints | 0.19 to 0.44 at worst, in each half second |
| The same quota, as a checkpoint begins | **2.3** at worst |

So pauses cost about three times their length, since a payment passes such a worker several times, and no more. Under the quota, the threads that write, copy and upload state took 50 to 65 ms of the worker's 100 in each second, for four seconds.
The record of the run on VMs agrees. Its calm part had two spells of waits over 1.1 s, and each began within two seconds of a checkpoint's start.

[The slack](slack.md) is counted in cores, and its floors are 0.025 to 0.1 of one. Those are small only if the worker has a core. The threads' low priority protects nothing here, because a quota or a hypervisor does not see it.

## The rule

A worker already measures the time that it loses. Beyond a loss of 30%, not counting waits for the disk, its shares halve for each 7.5 points more, down to a sixteenth. The floors still double as time passes, so a worker that is always starved still gets its work done, four doublings later.
The floor for making standbys is not lowered, since the job is unprotected meanwhile.

That alone left a burst as the checkpoint began. Only gathering the rows was charged to the checkpoint, and writing them, which takes longer, was free. It is now charged too, unless steps may be waiting for it, as they may once state has spilled.

These are single runs on a crowded machine, with a quota of 0.8 times what the other workers used. Each change adds to the row above.

| | p99 and worst wait through a checkpoint, s |
| --- | --- |
| Before | 2.8, **4.8**, and the worker was evicted |
| Shares follow the loss | 0.77, 1.4 |
| Writes are charged | 0.47, **0.74** |
| Not kept: a step's budget goes by its processor time, and a stall ends no round early | 0.38, 0.62 |

A stall inside a step does cut the next step's budget, which was our second guess. But the budget is back within a few steps, and in twelve pairs of trials its effect could not be told from the noise.
Nor could a second round of steps, 4 ms after a late one, which was the remedy for the first guess.
Having a starved worker step in every other period saved about a tenth of its processor time, and no wait: it already skips a quarter of them.

## On VMs

In the next run at tenth scale, a machine lost about 60% of its time for all of the 100 calm seconds, through four checkpoints, and the worst wait was 1.0 s. In the run before, such a machine's checkpoints had cost 2.3 and 3.0 s.
That is not a fair pair: the later machines had six cores in place of four, and one standby in place of two.

## What it costs, and what is left

- A starved worker's checkpoint may take four fifths of an interval longer, and so a rollback may have more to replay. Its standbys follow their primaries' files more slowly, so it may have more to be sent if it is evicted and returns.
- The writes of state that has spilled are not charged, and are paced only through their sweep. The rule has not been tried on large state.
- Between checkpoints, a four-core machine that lost 60% still had worst waits of 0.7 to 1.4 s at `--tolerate 2`. It was simply full: its event loops waited for a core for a third of the time, and a round trip to it took 10 to 80 ms. Only fewer packets or an eviction would help.
- The fault case `pause-and-return` failed once on a very crowded machine, waiting for protection. It pauses a worker a few seconds after a bulk load, and limits copies to 100 KiB/s, so it seems to need that load's checkpoint to be done by then.
  On two cores, builds with and without this rule both passed beside no busy loop and beside one. Beside three, neither had made its second pause after 80 s, in two tries each.
