# Stepping in phase, and the cost of a wide shuffle

**The problem.** A large worker steps and writes once in a period, and each worker kept its own. A frame waited for its relay's period and then for its consumer's. In earlier trials on 20 machines at the target's period of 22 ms,
each of Kestrel's three shuffles took 31 ms. A sink's step then waited for its tick to end, and only then went to the ledger. At parallelism 512 nearly every record is also a frame of its own.

## The choice

Where there are relays, all workers keep one period by the clock that comes with the ticks (`pacing/pacer.rs`). They step, write to their relays once their standbys have answered, and relay after three quarters of the period.
The leader ends each tick just after a step, and a worker writes the ledger as soon as it expects no more steps in a tick. Between steps a worker wakes only for ticks, reports, the stores and its tasks' other copies, and polls only the tasks that have news.
No rule depends on the phase: a frame that misses its write waits one more period.

| option | verdict |
| --- | --- |
| [Waves](waves.md), which wait for every peer's word | From earlier trials: they more than doubled the rounds |
| Step when a tick arrives | Not built. The tree's jitter would become the phase's, and a stalled head would hold up its row |
| In phase without relays too | Not built. A hop would take a whole period, where it now takes half of one and the transit |
| **Set times on the leader's clock** | Chosen |

## Measured

64 workers at parallelism 512 on 28 cores of a quiet EPYC VM, with the embedded log, at 150,000 payments a second for 10 s. The two commits took turns. `683e3fe7` also has the first changes to rows and cuts. Every verdict was right.

```sh
tarn-bench steady --dir /dev/shm --workers 64 --parallelism 512 --wide --rate 150000 --seconds 10 --cpus 0-27
```

| | payments for each core-second | median, ms | p99, ms | recovery bytes |
| --- | --- | --- | --- | --- |
| `72ae7e51` | 4,880; 4,270; 5,962 | 1,819; 4,129; 277 | 3,392; 5,866; 363 | 0.210; 0.229; 0.193 |
| `683e3fe7` | 6,105; 6,534; 6,786 | 268; 202; 188 | 393; 285; 260 | 0.199; 0.190; 0.188 |

That is 1.34 times by the medians, but only **1.14 times against the one old run that held the rate. The aim of 1.5 is missed.** In the other two, the log was seconds late in acknowledging input.

The parts were timed only in single runs on four crowded cores, with relays, where equal runs differ by about 5%.

| change | shape | by itself |
| --- | --- | --- |
| In phase at 15 ms, against own periods of 16 to 20 ms. This build also had the cheaper frames | 25 workers, 6 primaries each | Median 142 to 107 ms, p99 232 to 179. A third more packets, and 11% less work for each core |
| Polling only touched tasks, one list for the watermark's search, no allocations in a poll | 9 workers, 48 primaries each | The event loop's CPU fell 6% |
| A period of 37.5 ms, for 25 | the same | 10% more work for each core, recovery bytes from 0.186 to 0.147, median from 128 to 173 ms. `72ae7e51` had 237 at a period of 24 |
| Cuts every second, for 200 ms | the same | 13% more work, and 44% fewer bytes to standbys. Not a default, since a takeover would replay five times as much |
| Three allocations for a relayed frame, for nine, and one table of ways | | Not timed by itself |
| Logging the watermark only when it changes | | About 13 bytes of a step's 60 (computed) |

On 20 machines, 60 workers in phase had a median and p99 of 193 and 367 ms under the frontier, and 166 and 320 under local finality. Those hosts were too noisy to show a gain: earlier builds' medians there lay between 166 and 279.
The ledger has since been given more of a period under local finality, which has not been timed.

## Wrong guesses

- **That relaying was the cost.** Decoding, routing and encoding all of a worker's messages took about 8% of the profile with 48 primaries. And at 600 workers, one worker has a third of a frame for another in a period (computed), so a bundle for each pair would hold one frame. Bundles were not built.
- **That acknowledgements were.** With their sweeps they took 2 to 4%. Acknowledging by the frontier needs counts of frames made and consumed that hold across takeovers, and was not built.
- **That a takeover could keep the phase.** It takes several round trips through relays, at a period each. Three kills had worst waits of 0.7 to 1.3 s. With all links written every 6 ms during a takeover, three had 0.4 to 0.9 s.
- **That the ledger needed no write at a new tick unless an older step was unwritten.** Three of the simulator's scenarios failed, since they count on that write. It is now left out only after a write ahead.

## What is left

A payment costs about 150 µs at this width, against 13 for a hand-written model of a light worker. A step has about twelve records, and finds its task's memory cold. With 48 primaries the profile had 24% in steps, 14% in choosing and passing them on, 15% in links and messages,
9% in cuts, 6% in reports and upkeep, and 19% on other threads. No function has more than 7%. The next large gain needs fewer tasks on a worker, such as one task for each vertex with many groups of keys.

## A ledger write that misses its period

At [600 workers](the-target.md#why-the-waits-missed) under local finality, a write took 27 ms on average. A frame had to be released 21 ms into a period of 30, or it took two.
These times are computed, for writes that are log-normal with that mean and a σ of 0.5. No scheme can get below about 31 ms.

| option | a shuffle, ms | verdict |
| --- | --- | --- |
| As it was | 50 | |
| The leader stretches the period to 40 ms | 53 | A quarter fewer requests, but no gain unless writes vary little |
| A period of 15 ms, or a second step for late frames | 39 | Twice the ledger's requests, just when the brokers are slow |
| **Late frames are written at once, and relays write again 2 ms before the steps** | 44 | Chosen. A write now has about 26 ms. It costs packets only when one is late |

A write that takes longer than that still costs the whole next period.
In [the last run](the-target.md#d-last) a worker sent 5,600 packets a second, against 4,800 before, which is probably this change's price. Its gain has not been timed by itself.
The second write has [since been removed](released-frames.md).
