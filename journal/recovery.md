# Where the wait goes when a worker dies

## The runs

Through one Kafka broker, with eight workers on three cores of a Xeon VM. Its other cores were all busy with other runs, and
the peak of 275,758 payments a second had been found when they were not. So 193,030, which is 70% of that, kept the three
cores 93 to 97% busy. Each scenario ran once, and no run had a wrong verdict. The reports are in `bench/results/recovery.jsonl`.

| scenario | commit | worst wait after each fault, ms | promise of 2 s | aim |
| --- | --- | --- | --- | --- |
| `crash` | `1d64e5c` | 750, 1,046, 347, 386, 499, 1,270, 812, 837, 1,489, 1,225 | met | 0.5 s: 3 of 10 |
| `rolling` | `5f76f8d` | 366, 347, 1,102, 442, 302, 519, 508, 501, 394, 453 | met | 0.5 s: 6 of 10 |
| `coordinator` | `5f76f8d` | killed: 260 to 670; paused: 680 to 743 | met | 1 s: met |
| `silence`, at 70% of its own peak of 147,116 | `5f76f8d` | 801 to 1,776, with a median of 1,094 | met | 1 s: 2 of 12 |
| `rollback`, stopped after three faults | `1d64e5c` | output stood still for about 10, 23 and 20 s, as read from five-second progress lines | | 20 s: **missed** |
| `neighbours`, on four cores at 138,597 | `da5111a` | 1,066, 456, 1,798, 241, 1,191, 417, 860, 250, 348, 646 | met | 1 s: 7 of 10 |
| `calm`, on two cores at 110,778, for four minutes and not ten | `1d64e5c` | no false alarm; the overload's backlog took 85 s to clear | | |

A job was unprotected for 3 to 15 s after each kill, since copies get only what the records leave. The `rollback` run was stopped
before its answers were checked.

One more `crash` went through the embedded log, on three workers, with a disk that others were using. Three of its ten waits were
over 2 s, and the worst was 13.6 s. Inputs waited up to 11 s to be acknowledged; output never stood still for more than 1.1 s.

At `da5111a`, at 138,597 a second on four cores, `crash` had one wait of 2,108 ms. [background-work.md](background-work.md) and
[trading-places.md](trading-places.md) say what was done about that.

## Against the baseline

`crash` on a quiet EPYC VM, the two commits in turn: eight workers on eight cores, at 539,000 payments a second, with files in memory.
That is 70% of a peak that was found on a disturbed host, and is probably low. Every verdict that was checked was right.

| | worst wait over ten kills, ms | p99 wait, ms | protected again, at worst |
| --- | --- | --- | --- |
| baseline, `9bdf551` | not done within 200 s; 1,053; 876 | 537, 459 | 5.0 s |
| `1d64e5c` | 272, 337, 293 | 87, 141, 88 | 4.3 s |

## The milliseconds

The takeover is the small part. After a kill, the new assignment is out 1 to 9 ms after the death is noticed (once, 286), decisions
are gathered by 20 to 60 ms, and the frontier moves again at 50 to 150 ms. A silent worker first costs the 500 ms that it takes to
notice, and one that is cut off only in part about 900. The slowest lookup adds 200.

The rest is catching up with too little to spare. The wait of 1,489 ms came 13 s after its kill, just as the job became protected
again. With a sixth of the cores idle, most runs of six kills stayed under 400 ms.

## Three ways to fall behind for good

**A failure pushed a worker out of its memory.** A state that has once spilled costs several times as much, so a job that kept up
before no longer does. First it was the default of 1 GiB for a worker that is started by hand, which is now a share of the
machine's. Then it happened with 3 GiB: standbys were placed by their count, and after six faults workers held from one to four
copies of the one vertex that has nearly all the state. Each vertex is now spread evenly first. That run was also far above the
peak of its setting, as we learned later: a network namespace for each worker seems to cost more than we had assumed, though the machine's other load differed too. Sizes of state are
still not reported to the leader, and a spilled state never goes back to being cheap.

**Evictions fed the overload.** See [detection.md](detection.md).

**Reordering was quadratic.** In a full-length `calm`, throughput sank from 240,000 a second to 90,000 after 40 s of overload, which
is less than the ordinary load, and stayed there. One road lags far behind in overload, so hot cards have very long lines of waiting
records, and a line was one value that each step decoded and wrote again. Now all but a line's front is kept in a row for each number.
The shorter run above drained at about 155,000 a second. The full length has not been run again.

## The checkpoint interval, and the state

`sweep` kills late in the interval: ten times at 5 s, five at 30 s and at each size of state, and once at 300 s. Tarn (`5bb3491`) and
the baseline had eight workers on three cores, at 30,000 payments a second. Flink, on RocksDB with its tuned settings and a warm spare,
had four subtasks on four cores at 15,000, two kills (one at 300 s), and 1 s checkpoints where the state varies. On three cores it
could not keep up with 30,000, in a run that partly shared those cores with builds. These are not peak rates.

![Worst wait against the checkpoint interval and the state](../docs/plots/sweep.svg)

| worst wait, s | Tarn | baseline, `9bdf551` | Flink |
| --- | --- | --- | --- |
| checkpoints every 5 s | 0.45 | 3.6 | 15 |
| every 30 s | 0.24 | 0.55 | 59 |
| every 300 s | 0.24 | 0.26 | 428 |
| 500,000 cards | 0.25 | 0.34 | 4.1 |
| 5,000,000 cards | 0.27 | 0.90 | 6.7 |

The baseline's 3.6 s is a cold broker's, and not its own: inputs waited 1.5 s to be acknowledged, and its other nine kills were
under 0.5 s. It has frequent cuts too. The classic settings, at `ba47ec5` and 50,000 a second, gave 0.38, 0.78 and 3.5 s at 5, 30 and
120 s. A first pass of this sweep shared its cores with builds. It had waits of up to 5.8 s, with no fault as well, and was run again.
[cut-interval.md](cut-interval.md) has the trade between cuts and replay.

## A long log

`long-log --rate 100000`, once, on five cores of a shared 32-core Xeon VM, had 79 million records (13 GB) on disk. It replayed
1.07 million a second, for 12.3 s, and was correct. The largest worker went from 0.9 to 1.6 GB. The five stages that served
the replay kept 99 or 100% of their rate. The last stage serves none, and kept 87%, which is what seven of its eight
producers can give it. An earlier run with 32 million had three stages under 90%, probably for the same reason.
