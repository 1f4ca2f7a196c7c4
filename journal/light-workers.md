# The fixed cost of a light worker

**The problem.** At 4,200 payments a second for each worker, a payment cost 79 µs, where a hand-written model costs 13. The aim was 1.8 times the work for each core with no worse p99. [Waves](waves.md) had failed as one large change,
so these are small ones. **They reach about 1.2 times, and the aim is missed.**

## The round's length

Four jobs ran side by side on a quiet EPYC VM, each with eight workers on six cores, through one broker. The commits took turns, three times. `683e3fe7` has all the changes below and the first changes to rows and cuts, but not the fused stages. Every verdict was right.

```sh
tarn-bench steady --dir /dev/shm --kafka BROKER --workers 8 --rate 33600 --warm-up 15s --seconds 12 --cpus 0-5
```

| commit | round, ms | payments for each core-second | median, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `72ae7e51` | 1.3 | 10,761; 11,222; 12,424 | 25–27 | 52–55 |
| | **2, its default** | 12,286; 12,874; 14,422 | 29–31 | 56–58 |
| | 2.7 | 13,484; 14,225; 15,367 | 32–35 | 60–63 |
| `683e3fe7` | 2 | 13,618; 15,456; 14,792 | 27–29 | 54–56 |
| | 3 | 15,623; 17,236; 17,206 | 33–36 | 61–63 |
| | 4 | 16,944; 18,850; 18,540 | 39–41 | 67–70 |
| | steps every 5, and prompt answers between them (`fa0ce928`) | 12,462; 13,410; 13,391 | 30–31 | 59–61 |

A millisecond of round buys about 12% and costs 6 to 7 ms of wait. So under a steady trickle through Kafka, **rounds last 2.4 ms** (`pacing/trickle.rs`). By interpolation that gives 1.22 times at the old p99; that length itself was not timed.
Whoever prefers CPU to waits raises `flush-interval`.

## The other changes

These are single runs of the same job on four crowded cores, for one worker and one second. Trust the wake-ups more than the times.

| change | thread | CPU, ms | wake-ups |
| --- | --- | --- | --- |
| The event loop reads ticks and writes reports. About 6 ms moved to it | heartbeats | 15.5 to 4.5 | 401 to 67 |
| Prefaulting grows rare while memory is steady | bulk | 5.1 to 1.0 | 27 to 12 |
| An earlier timer is always set, so a write's timeout wakes nobody | ledger | 6.9 to 6.8 | 198 to 112 |
| The default sink is not asked to prepare its commits | stores | no clear change | 631 to 567 |

The ledger is also written in a tick's last round, and not in the next tick's first. With [early frames](early-frames.md), that is the likely cause of the 2 to 3 ms by which p99 fell at rounds of 2 ms. The two were not separated.

## Wrong guesses

- **That rare steps with prompt answers would win the wait back cheaply.** The median came back, but rounds tripled, and it was the dearest of the new rows.
- **That fewer wake-ups of the ledger's thread would save its time.** They nearly halved, and its CPU did not move.
- **That moving the ticks was free of risk.** On a line that had ended, the heartbeats' loop could spin without yielding. It struck 20 of 800 workers at a leader's death, after the fault cases on few workers had passed.

## What is left

A payment costs about 65 µs, five times the model. The profile is flat, and is mostly cache misses: even the allocator's 8% is largely one load from a cold free list.

| layer | share | why it stays |
| --- | --- | --- |
| Kafka's client | 25% | 340 requests a second, at about 170 µs each, of which a system call needs about 10. Two for each tick are a worker's least |
| Records in stages, state and cuts | 23% | About twice their cost in a full step |
| Links | 18% | Seven packets in a round, at 11 µs each in the kernel |
| Choosing and passing on steps | 15% | Four or five steps in a round, of about ten records |
| Lookups, ticks, reports, sleeping | 19% | |

Having the event loop drive the stores' runtime was estimated at 7%, but input would wait a round longer, which costs about as much to win back. It was not built.
A large gain needs hops that wait for no standby, and so frames that carry their producers' producers' decisions.

## Each layer by itself

A later aim was 1.5 times 519d9e4a's work at this load, with no worse p99. **Nothing that was tried gains at the same wait, and nothing was changed.**

These are single runs of 35f61899, with four workers at 4,200 payments a second each, and the broker and the clients on the same four cores of a busy EPYC VM. Times are ms of CPU for one worker and second. Equal runs differ by a tenth.

| | event loop | of that, steps | Kafka's threads | lookups | coordinators | median, p99 in ms |
| --- | --- | --- | --- | --- | --- | --- |
| As it is: 400 rounds, 1,880 steps, 1,200 writes to links and 530 requests | 153 | 48 | 69 | 19 | 18 | 26, 53 |
| Half the ticks, and so half the ledger's writes and the commits | 170 | 57 | 69 | 21 | 16 | 32, 60 |
| No decisions carried | 156 | 52 | 71 | 19 | 19 | 30, 57 |
| A tenth of the cuts | 152 | 49 | 68 | 18 | 18 | 26, 55 |
| No lookups | 164 | 48 | 82 | 0 | 21 | 26, 38 |
| 110 rounds, and a third of the fetches | 96 | 32 | 50 | 17 | 19 | 67, 102 |
| 64 rounds, and half the ticks | 67 | 25 | 32 | 15 | 15 | 104, 154 |

So a round costs about 220 µs, of which 55 are its steps, and a fetch about 90. Ticks, cuts and carrying do not show. Heartbeats and the watchdog take 5 ms. A worker's threads wake 2,200 times a second.
**The bar needs a third as many rounds, which more than doubles the median.**

A trial build then switched these at random each second, within one run. One standard error is about 12 ms of CPU, so most rows show only that there is no large gain. The waits end at the sink's write.

| trial | CPU of all those threads | median, p99 |
| --- | --- | --- |
| None | 282 | 24, 50 |
| A cache of freed blocks in front of the allocator, which gives the warmest back first | 297 | 25, 50 |
| Fetches 5 ms apart, in place of 2 | 270 | 26, 53 |
| Fetches 9 ms apart | 262 | 28, 55 |
| The frontier ends a pause, for a commit and nothing else | 309 | 23, 49 |
| So does the ledger's answer, for a report | 297 | 22, 49 |
| Both, and rounds of 3.3 ms | 295 | 27, 55 |

Putting the program's code in huge pages, for every other worker in two runs, gained nothing either. Each of these trades CPU for waiting at about the same rate as the round's length does.

**What stands in the way** is that a payment's wait grows by 5.7 ms for each millisecond of a round: the source's wait, three hops, and the ledger, the report and the frontier each take a part of one.
And a round is dear because its code and data are cold, and not because of any one function.

## Input in clumps

One more design was tried, since [waves](waves.md) had failed by adding rounds. Here rounds keep their pace and nobody waits for a peer. But all workers fetch once in a tick, at one moment of the leader's clock, and a task steps for answers or timers alone only once in a tick.
Records then cross the job in a clump, which reaches the sinks as the tick ends. So the wait for the fetch takes the place of the wait for the tick. The trial is `1039ea6e`.

Each group of rows is one run of four workers on four crowded cores, in which the design was switched at random every 0.8 s. One standard error of the CPU is about 12 ms. Compare rows only within a group.

| tick, ms | design, and its round | ms of CPU for a worker and second | median, p99 in ms |
| --- | --- | --- | --- |
| 10 | As it is | 303 | 16, 41 |
| | Clumps, 1.4 ms | 295 | 10, 44 |
| | Clumps, 2 ms, at the best of two moments | 260 | 17, 47 |
| 15 | As it is | 331 | 29, 58 |
| | Clumps, 1 ms | 267 | 23, 57 |
| 20 | As it is | 347 | 31, 61 |
| | Clumps, 1.6 ms | 222 | 25, 67 |

Clumps shorten the median, but **at the default tick they gain nothing at the same p99, and they were not kept.** Kestrel's p99 is that of payments whose lookups were slow. An answer comes at any moment, so it either waits for the next clump or causes a step at every later task.
At a tick of 20 ms they reach the bar's 1.5 times, for 6 ms of p99 on top of the longer tick's own. That is a far better trade than longer rounds make, and is where to start if p99 may rise.
Even then a clump takes about ten rounds, most of them for standbys' answers, ticks and reports.

A profile at `25d8cae8` has no function above 2.6%, and none of Tarn's above 1%. A worker makes about 5,000 system calls a second, and the kernel has about 30% of its time.
