# The fixed cost of rounds

**The problem.** In earlier trials a payment cost 9.6 µs in a saturated job, and 79 µs at 4,200 a second for each worker. Rounds of 8 ms in place of 2 gave
1.7 times the work for each core, but raised p99 from 65 to 100 ms. The aim was 1.8 times with no longer waits. **It has not been reached.**

Every figure here is one run of 6 to 14 s, with the broker, the clients and all workers on four cores of a machine that was compiling. The same build of
`72ae7e51` gave 15,200 to 18,100 payments for each core-second there, with a p99 of 64 to 139 ms. Trust the counts, and not the waits. Every verdict was right.

## What was tried

Eight workers, 33,600 payments a second, through Kafka. Counts are for all workers, each second. A star marks a run under the profiler.

| design | rounds | steps | packets | payments for each core-second | median, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| `72ae7e51`, the three runs with counts | 2,600–3,300 | 10,700–13,300 | 17,800–22,600 | 15,200–17,300 | 32–40, 65–81 |
| A set slot of 2 ms on the job's clock for each shuffle, in waves of 10 ms | 10,400 | 7,700 | 25,300 | 14,000 | 39, 79 |
| Waves of 15 ms that wait for every peer's word, twice | 8,100*, 8,500 | 2,600, 2,100 | 14,400, 12,000 | 16,000, 18,300 | 65, 133; 27, 71 |
| Those, waking only for the peers that are needed* | 7,200 | 2,700 | 16,000 | 19,600 | 54, 107 |
| **Those, looking only at the tasks that were touched** | 7,300 | 2,700 | 15,200 | 19,800 | 35, 81 |

All the new rows also have [early frames](early-frames.md), and two changes whose threads show what they gained by themselves.

- **The event loop reads ticks and writes reports itself,** and a report keeps asking for the frontier between commits. The heartbeats' threads went from 0.11–0.16 of a core
  and about 3,200 wake-ups a second to 0.03–0.04 and 540. The coordinators woke about 1,000 times a second, against 1,100 to 1,500.
- **Prefaulting grows rare while memory is steady.** Touching took 0.4 to 0.5% of the profile, and now 0.1%. The kernel's first zeroing of pages remains.

## Wrong guesses

- **Set slots.** One late worker's frames caused a second step at every later task, so a wave spread over all slots. Waves that follow the peers' word take one step for each task however crowded the cores are.
- **That steps were the cost.** A rough fit gives 45 µs for a round, 25 for a packet and 25 for a step, with cold caches. Waves remove four steps in five and a third of the packets, but more than double the rounds.
  Each shuffle needs the standby's answer, since the frame for the task on the same host cannot carry its decisions. That is three wake-ups for each shuffle, and about 14 rounds in a wave.
- **That a standby should always answer at once.** With nine workers at parallelism 72 and relays, stepping in phase with prompt answers took the median from 169 ms to 134* and 145, and p99 from 225 to 192* and 209.
  But rounds rose from 1,400 a second to 3,700–3,900, and the work for each core fell from 5,550 to 4,740–4,830. Looking only at touched tasks did not mend that. So only a large worker with few tasks now answers at once. That last change has not been measured.

## What is left

About a quarter of the profile is the records' own work in stages, state and copying. The store's thread takes 17%, lookups 7%, and the event loop's scheduling, polling and sockets in the kernel 26%.
Fewer wake-ups in a wave need a local frame that does not wait for its standby, which means carrying its producer's decisions too.

The wave's 15 ms and the thresholds in `pacing/ballot.rs` are estimates. Nothing has been timed on a quiet machine, at a steady or saturated load, with 64 workers, or across a real network.

## Outcome

Waves are not in the product. That design changes every wait, it gained about 1.2 times where 1.8 was wanted, and it has had no quiet timing and no run under faults.
The code is `git diff a8243d2e 9f453232`. Its ticks, prefaulting and touched tasks were later taken [one at a time](light-workers.md), and large jobs now step [in phase](in-phase.md).
