# What a frame may carry

## The problem

A frame may leave only when the decisions behind it are safe. Carrying them all to every consumer, as the classic
protocol does, never waits, but costs more with every consumer. Carrying none waits for the standby's acknowledgement.
*Bounded* carries only what is unacknowledged, and only if that adds at most a tenth to the frame. Otherwise it waits.

## The figures

`wide` at commit `ba47ec5`, with 16 workers on an EPYC VM of eight cores, the embedded log, and `tolerate` 1. Each setting
had its own VM and ran once, and every verdict was right. Recovery bytes are decisions, headers and acknowledgements, for
each byte of payload. The reports, with those for `tolerate` 2, are in `bench/results/wide*.jsonl`.

![Recovery bytes and waits against parallelism](../docs/plots/wide.svg)

| parallelism | payments a second for each task | bounded | classic | pessimistic | their p99 waits, ms |
| --- | --- | --- | --- | --- | --- |
| 8 | 4,900 | 0.15 | 0.25 | 0.12 | 59, 54, 62 |
| 8 | 100 | 1.06 | 2.15 | 1.06 | 48, 45, 54 |
| 32 | 100 | 1.00 | 2.63 | 1.00 | 55, 49, 59 |
| 128 | 100 | 0.89 | 2.86 | 0.84 | 77, 122, 122 |
| 512 | 20 | 0.92 | 1.80 | 0.91 | 569, 274, 586 |
| 512 | 100, which did not hold | 0.41 | 5.85 | 0.39 | 1,696, 14,680, 3,047 |

- Bounded's decision bytes for each payment are flat: 424, 401 and 378 at parallelism 8, 32 and 128, where classic's are
  1,169, 1,529 and 1,758.
- **The bar of 0.5 at parallelism 512 was not met at a rate that this machine held.** The cost is for each step and each
  frame, and at 100 payments a second a step has about one record. At parallelism 128 the 0.89 was 0.25 to standbys, 0.30
  to the ledger, 0.35 of headers and acknowledgements, and almost nothing carried.
- It falls as steps fill. On 64 machines, at parallelism 512 and 2,300 payments a second for each task, it was 0.18
  ([scaling.md](../docs/scaling.md)).

## The choice

Bounded is the default. With small frames it is the same as pessimistic, and with full ones it cut the median wait from
34 ms to 29 for 0.04 more. The tenth is a guess, and no other share has been tried.
