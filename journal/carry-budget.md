# What a frame may carry

## The problem

A frame may leave only when the decisions behind it are safe. Carrying them all to every consumer, as the classic
protocol does, never waits, but costs more with every consumer. Carrying none waits for the standby's acknowledgement.
*Bounded* carries only what is unacknowledged, and only if that adds at most a tenth to the frame. Otherwise it waits.

## The figures

`wide` at commit `83ac714`, with 16 workers on an EPYC VM of eight cores, the embedded log, and 100 payments a second for
each task. Each ran once, and every verdict was right. Recovery bytes are decisions, headers and acknowledgements, for each
byte of payload and each standby. The reports are in `bench/results/wide*.jsonl`. Classic and pessimistic at `tolerate` 2 were
run only at `ba47ec5`, and are not in the plot.

![Recovery bytes and waits against parallelism](../docs/plots/wide.svg)

| parallelism | bounded | classic | pessimistic | their p99 waits, ms | bounded at `tolerate` 2 | bounded at `ba47ec5` |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 1.21 | 2.12 | 1.04 | 43, 54, 53 | 0.82 | 1.06 |
| 32 | 0.96 | 2.59 | 0.96 | 56, 49, 56 | 0.71 | 1.00 |
| 128 | 0.65 | 2.04 | 0.64 | 101, 121, 111 | 0.45 | 0.89 |
| 512, which did not hold | 0.29 | 5.56 | 0.29 | 1,729, 12,911, 1,294 | 0.19 | 0.41 |

- Bounded's decision bytes for each payment do not grow: 399, 290 and 81 at parallelism 32, 128 and 512, where classic's are
  1,511, 1,254 and 4,361.
- At 512 the 0.29 was 0.05 to standbys, 0.07 to the ledger, 0.17 of headers and acknowledgements, and almost nothing carried.
- **No run at 512 both met the bar of 0.5 and held.** Bounded kept up, but 3,072 tasks fill the eight cores at any rate, and
  the waits show it. It was 0.29 again in a second run, whose p99 was 946 ms; 0.41 at 50 payments a second for each task,
  with 1,147 ms; and 0.64 at 20, with 1,036 ms.
- At 20 it had been 0.92, with a p99 of 569 ms, on another VM. Two changes came between. A link's packet now names its
  epoch, sender and tick only when they change. And a worker with many primaries steps only every 31 ms, which gathers more
  into each step and **probably accounts for the longer wait**.
- It falls as steps fill. At parallelism 8 and 4,900 payments a second for each task it was 0.15 at `ba47ec5`, and on 64
  machines, at 512 and 2,300, it was 0.18 before those changes ([scaling.md](../docs/scaling.md)).

## The choice

Bounded is the default. With small frames in a wide job it is the same as pessimistic, and with full ones it cut the median wait from
34 ms to 29 for 0.04 more. The tenth is a guess.

Up to parallelism 16 the budget is the whole frame, since few consumers cannot cost much. On eight workers at 80,000
payments a second, p99 was 57, 61 and 63 ms with that, and 63, 65 and 61 with a tenth: a small gain, if any.
