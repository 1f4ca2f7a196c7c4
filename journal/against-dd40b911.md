# What the fixes since dd40b911 cost

**The question.** Does a tolerated fault still cost under two seconds, and has the highest rate fallen?

Kestrel ran with eight workers on eight cores of a 32-core EPYC machine that ran nothing else. Old and new ran in turn, three times each. Every verdict was right.

## The saturated rate

`tarn-bench saturate`, with `--preload 500000 --warm-up 8s --seconds 20`, in payments a second.

| `tolerate` | dd40b911 | 3acd9cf2 |
| --- | --- | --- |
| 1 | 1,077,487; 996,325; 970,400 | 1,094,248; 984,099; 1,070,401 |
| 2 | 607,831; 898,247; 906,048 | 889,478; 867,451; 821,517 |

The ranges overlap. Another such machine then ran 1a1fabcb, which has all the later fixes, at `tolerate` 1.

| dd40b911 | 1a1fabcb |
| --- | --- |
| 988,808; 1,115,632; 1,073,049 | 867,992; 1,106,367; 994,727 |

The new code was slower in each pair, and by 7% in the medians. These ranges overlap too, so three runs do not tell that from chance.

## Faults

The rates are about 70% of those, and no search for the peak was run. Each run has two faults.

```sh
taskset -c 8-31 tarn-bench SCENARIO --dir /dev/shm --kafka --workers 8 --cpus 0-7 --preload 640000 \
  --warm-up 11s --faults 2 --input-retention 60s --rate RATE
```

| scenario | rate | worst waits in dd40b911, ms | in e8f2336b |
| --- | --- | --- | --- |
| `crash` | 700,000 | 710; 512; 436 | 542; 455; 444 |
| `neighbours` | 600,000 | 924; 762; 547 | 770; 779; 1,194 |
| `silence --signals-only` | 700,000 | 810; 714; 693 | 961; 723; 920 |

No wait reached two seconds, and nothing rolled back. The old code's runs checked 364 million verdicts, and the new code's 307 million. The host stole at most 0.1% of the time.

In `silence` the new code waited longer in each pair, by 9 to 227 ms. It also had the longest wait of all, in `neighbours`. Six faults of each kind are too few to tell either from chance.

**Not measured:** cut links, state on a real disk, runs of ten faults, and eight workers on four cores.
