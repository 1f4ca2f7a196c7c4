# The baseline

**Commit `9bdf551`** is the first that takes a payment from an acknowledged input to a committed verdict, through real
worker and coordinator processes, and survives a kill. Every later comparison is against it.

It already has frequent cuts, bounded carrying and the Kafka client, because the rules were written once with all their
settings. So it is not the classic design. That is `--carry classic --cut-interval 30s`, at any commit.

Its first runs, on a 32-core Xeon VM that was busy with builds (load average about 27). Eight workers, parallelism 8,
`tolerate` 1, 50,000 payments a second, every answer checked, one run each:

| | embedded log, no faults | Kafka, ten SIGKILLs |
| --- | --- | --- |
| wait p50 / p99 / worst | 34 / 120 / 300 ms | 37 / 116 / 347 ms |
| longest gap in the output | 148 ms | 124 ms |
| protected again, at worst | | 832 ms |
| takeovers / rollbacks | 0 / 0 | 10 / 0 |
| payments per core-second | 19,000 | 19,200 |
| recovery bytes for each payload byte | 0.115 | 0.109 |

In nine of the ten kills the worst wait was between 159 and 230 ms, which is mostly the risk service's own 200 ms. The
frontier was moving again 21 to 32 ms after each death was noticed.

The cost for each payment is high at this rate, since a round costs much the same however few records it finds.
