# What a frame may carry, and what a wide job costs

## The problem

A frame may leave only when the decisions behind it are safe. Carrying them all to every consumer, as the classic
protocol does, never waits, but costs more with every consumer. Carrying none waits for the standby's acknowledgement.
*Bounded* carries only what is unacknowledged, and only if that adds at most a tenth to the frame. Otherwise it waits.

Recovery bytes are decisions, headers and acknowledgements, for each byte of payload and each standby. The bar at
parallelism 512 is 0.5, and the aim 0.1. It had been 0.29, but with a p99 wait of 1.7 s: 3,072 tasks filled eight cores at any rate.

## The figures

`make bench SCENARIO=wide` at `066328d`: 16 workers on ten cores of a shared 32-core Xeon VM, the embedded log in
`/dev/shm`, and 100 payments a second for each task. Each ran once, held its rate, and had every verdict right. The reports
are in `bench/results/wide*.jsonl`. Here and there, `066328d` is that commit before it was rebased over `a2a047d` to `92425c1`.

![Recovery bytes and waits against parallelism](../docs/plots/wide.svg)

Each cell is bounded, classic, pessimistic.

| `tolerate` | parallelism | recovery bytes | decision bytes for each payment | p99 wait, ms |
| --- | --- | --- | --- | --- |
| 1 | 8 | 0.88, 1.44, 0.77 | 337, 724, 273 | 43, 43, 50 |
| 1 | 32 | 0.75, 1.71, 0.72 | 278, 939, 259 | 53, 48, 55 |
| 1 | 128 | 0.52, 1.42, 0.49 | 216, 833, 201 | 86, 82, 89 |
| 1 | 512 | **0.24**, 0.87, 0.22 | 93, 465, 86 | 279, 260, 373 |
| 2 | 8 | 0.60, 0.92, 0.59 | 399, 835, 389 | 49, 50, 51 |
| 2 | 32 | 0.54, 1.02, 0.53 | 376, 1,026, 368 | 56, 56, 59 |
| 2 | 128 | 0.35, 0.80, 0.34 | 287, 890, 283 | 94, 91, 88 |
| 2 | 512 | **0.16**, 0.48, 0.16 | 126, 495, 122 | 313, 528, 338 |

- The 0.24 is 0.05 to standbys, 0.08 to the ledger, 0.10 of headers and acknowledgements, and 0.005 carried. **The aim of 0.1 is missed.**
- Decision bytes for each payment are not flat, but fall. A worker with many primaries steps less often, so a step holds more
  records. That cadence is also why the wait grows.
- Classic costs far less than it once did here (5.56, in a run that was 13 s behind). It carries the log since the last cut, which is
  only a few steps while cuts keep up.

### At 200 payments a second for each task

That was the scenario's default until `066328d` lowered it to 100. The earlier series had used 100 as well, and 200 is at the
edge of what ten cores can do, so whether it holds depends on what else runs. The lower rate is easier to hold, but harder on
recovery bytes, since steps are emptier. With `--task-rate 200`, bounded, at 512:

| `tolerate` | median and p99 wait, ms | held | recovery bytes | decision bytes for each payment |
| --- | --- | --- | --- | --- |
| 1 | 367 and 623; 324 and 520 | both | 0.15, 0.15 | 47, 49 |
| 2 | 537 and 872 | yes | 0.096 | 60 |

Of four runs at that rate on the last builds before it, two did not hold. They are described below. `3d28f6d` fell 18 s behind, on cores
that other work was using too.

## Making it cheap

Old and new ran alternately at 512, on the same ten cores. That is two more than before, and with them the old build nearly held.

| | payments a second | median and p99 wait, ms | cores | recovery bytes |
| --- | --- | --- | --- | --- |
| `3d28f6d` | 51,200 | 502 and 778; 475 and 872, which did not hold | 9.4, 9.0 | 0.29, 0.29 |
| `066328d` | 51,200 | 237 and 344 | 7.8 | 0.23 |
| `066328d` | 102,400 | 367 and 623 | 8.7 | 0.15 |

The changes were measured together, so their shares are not known. The job has 1.3 million channels, and on this machine
the profile showed mostly cache misses on them.

| cost | what was done |
| --- | --- |
| Each sweep and each cut visited every channel, at both ends and on the standby | Bit sets name the channels that are unsettled or have changed. A standby is sent a *revision*, which lists only those |
| Every round visited every frame that waited for a standby | They are left alone until one answers |
| Each input had a queue, and each channel a buffer, that was cold when it was next used | A live task has one queue, and its channels share a few buffers |
| Every round looks at all of a worker's 384 roles | Its rounds are 8 ms apart, and those between steps do less |
| The launcher's store flushed each reply alone, and searched its table for every row | It yields before it flushes, and gives RocksDB a hint for each partition and task. Sources fetch twice in a period |
| A step logged 16 bytes of clock and seed | It logs how far the clock has moved. Only an incarnation's first step draws a seed, and later ones count on from it |
| A letter's sender took three bytes | It is one, as a difference from the last |

## Overload fed itself

At 102,400 a second, one run had a median wait of 295 ms and another, with counters added, 1,024. In the slow one a worker sent
11,000 probes a second for 17,000 frames. Each late acknowledgement caused a probe, and each probe another acknowledgement.

A worker now sends 32 probes in a sweep, and other channels are passed over up to three times. Links are doubted just as
soon as before. The price is that, in a wide job, frames lost with a connection can wait a second instead of a quarter.

- The first version forgot the count at each acknowledgement. The simulator stuck in 3 seeds of 3,000, since a waiting replay
  repeats its acknowledgement for ever.
- **Its gain is not shown.** In two pairs of runs on disturbed cores, headers and acknowledgements at 143,000 a second fell
  from 0.16 to 0.08. But neither build held that rate, and the new one evicted a worker. At 102,400 the new one was the slower,
  with a p99 of 1,909 ms against 913.

## What is left

- 51,200 payments a second still take over seven cores, a quarter of them the launcher's. The profile is flat: nothing has over 4%.
  Most of it is for each step and each commit, of which every task makes 32 a second.
- Every frame is still acknowledged, and twice if the frontier lags by a fifth of a second. Acknowledging by link instead would be
  the way to 0.1, and has not been tried.
- A crowd gained less, since its cost is packets and wake-ups. With 200 workers at parallelism 170 on the ten cores, and 10,000
  payments a second, the median wait went from 537 ms to 428 and 442. Ten kills had worst waits of 0.87 to 1.37 s, where the old
  build's three had 1.16 to 1.38.

## The choice

Bounded is the default. With small frames in a wide job it is the same as pessimistic, and with full ones it cut the median wait from
34 ms to 29 for 0.04 more, at `ba47ec5`. The tenth is a guess.

Up to parallelism 16 the budget is the whole frame, since few consumers cannot cost much. On eight workers at 80,000
payments a second, p99 was 57, 61 and 63 ms with that, and 63, 65 and 61 with a tenth: a small gain, if any.
