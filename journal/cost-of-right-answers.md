# What the fixes since 72ae7e51 cost, and the fault suite after them

## The saturated rate

The question was whether the tripwires, the new rule for hash order and the checks of inputs and outputs had made Kestrel slower. No cost showed, but three short runs cannot rule out a few percent.

72ae7e51 and 05bc8cad took turns on an idle machine with 32 AMD EPYC cores. Each run had a new seed, and every answer was checked.

```sh
taskset -c 8-31 tarn-bench saturate --workers 8 --seconds 12 --kafka --cpus 0-7
tarn-bench saturate --workers 8 --seconds 12 --embedded
```

| input and output | commit | thousands of payments a second | thousands for each second of a core |
| --- | --- | --- | --- |
| Kafka | 72ae7e51 | 708, 927, 1,064 | 89, 117, 133 |
| Kafka | 05bc8cad | 959, 1,144, 1,191 | 120, 143, 149 |
| The embedded log | 72ae7e51 | 1,118, 851, 1,117 | 101, 97, 105 |
| The embedded log | 05bc8cad | 1,105, 842, 1,172 | 101, 95, 113 |

**The 23% between the medians through Kafka is no measured gain.** Both builds got faster with each turn, and the new one always ran second. With the embedded log the backlog was small, so the clients may have set the rate.
[The tripwires' page](tripwires.md) has the waits after a crash. 9bdf551 was not timed.

## The simulator

100,000 seeds that had not been run before passed with overflow checks, on the code of f0ae7a82: 12,000 from 7,200,000 and 76,000 from 8,000,000, and 4,000 each
with `--event-time`, `--operated` and `--drilled`.

## The fault suite

Both runs were on a crowded machine, with a load of 90 to 250 on 32 cores. So their waits say little.

| sink | commit | cases | failed |
| --- | --- | --- | --- |
| The default | 604daf86 | All 66 | `overload`, `soak` |
| Transactional | f0ae7a82 | 16, chosen for their use of Kafka | None |

- `overload` found that its load "was no overload". It had searched for the peak rate while the machine was more crowded than afterwards (inferred).
  It was run once more, on the product of 65e177f0 at a load of about 30, and passed. The known issue wide-31 can still fail it.
- `soak` met a rollback at its 68th fault, which cut off one worker. The logs show that another worker's loop had stood still for 433 ms just before, and that it had been evicted. So two had failed together. That the crowding stopped it is inferred. It has not been run again.
