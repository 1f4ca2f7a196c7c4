# Timed against f3504233

**The question.** Many bugs have been fixed since f3504233. Did the fixes make Kestrel slower?

The old commit is f3504233, and the new one is 28064712. Both ran on one virtual machine of 32 EPYC cores and 128 GiB, which ran nothing else, though its host had other tenants.
Old and new ran in turn, three times each, the old first. Each was built in its own checkout, and judged by its own `tarn-bench`.

```sh
scripts/servers install kafka
scripts/with-tools cargo build --release --workspace --locked --bin tarn --bin kestrel --bin tarn-bench
common="--dir /dev/shm --kafka --workers 8 --cpus 0-7 --input-retention 60s --rate 300000"
taskset -c 8-31 target/release/tarn-bench steady $common --warm-up 10s --seconds 24
taskset -c 8-31 target/release/tarn-bench crash $common --warm-up 11s --faults 2
```

## The figures

The checker found every verdict right: 63.6 million in the old code's runs, and 63.8 million in the new code's. Each kill took one takeover, and nothing rolled back.
Every run kept up with the rate, and its measured time held one checkpoint.

Runs are listed in order. Processor time is the inverse of `payments_per_core_second`. A change is in bold if the medians differ by more than the width of the old range.

| scenario | figure | old runs | median (range) | new runs | median (range) | change |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | Median wait, ms | 32.4; 31.6; 31.5 | 31.6 (31.5 to 32.4) | 33.0; 32.3; 32.3 | 32.3 (32.3 to 33.0) | +2.2% |
| `steady` | 99th percentile, ms | 79.9; 67.1; 66.0 | 67.1 (66.0 to 79.9) | 66.6; 65.5; 64.8 | 65.5 (64.8 to 66.6) | -2.4% |
| `steady` | Worst wait, ms | 262; 250; 246 | 250 (246 to 262) | 244; 235; 256 | 244 (235 to 256) | -2.4% |
| `steady` | Processor time for each payment, µs | 17.34; 16.38; 16.13 | 16.38 (16.13 to 17.34) | 17.05; 17.00; 17.15 | 17.05 (17.00 to 17.15) | +4.1% |
| `steady` | Largest worker's peak memory, MB | 881; 914; 889 | 889 (881 to 914) | 950; 950; 950 | 950 (950 to 950) | **+6.9%** |
| `crash` | Median wait, ms | 33.3; 32.3; 32.1 | 32.3 (32.1 to 33.3) | 32.8; 33.0; 32.5 | 32.8 (32.5 to 33.0) | +1.5% |
| `crash` | 99th percentile, ms | 111.6; 123.9; 121.9 | 121.9 (111.6 to 123.9) | 112.6; 99.3; 111.1 | 111.1 (99.3 to 112.6) | -8.9% |
| `crash` | Worst wait through the first kill, ms | 322; 267; 313 | 313 (267 to 322) | 293; 242; 275 | 275 (242 to 293) | -12.2% |
| `crash` | Worst wait through the second kill, ms | 233; 211; 231 | 231 (211 to 233) | 242; 234; 234 | 234 (234 to 242) | +1.3% |
| `crash` | Protected again after the first kill, ms | 3,192; 3,460; 3,260 | 3,260 (3,192 to 3,460) | 3,412; 3,602; 3,410 | 3,412 (3,410 to 3,602) | +4.7% |
| `crash` | Protected again after the second kill, ms | 2,014; 2,012; 2,038 | 2,014 (2,012 to 2,038) | 2,113; 2,106; 2,054 | 2,106 (2,054 to 2,113) | **+4.6%** |
| `crash` | Processor time for each payment, µs | 17.09; 16.79; 16.79 | 16.79 (16.79 to 17.09) | 17.51; 17.28; 16.98 | 17.28 (16.98 to 17.51) | **+2.9%** |
| `crash` | Largest worker's peak memory, MB | 926; 930; 949 | 930 (926 to 949) | 952; 952; 952 | 952 (952 to 952) | +2.3% |

## What they show

**The new code may take 3 or 4% more processor time.** It took more in five of the six pairs. With kills the difference exceeds the old range, and in the steady runs it does not.
The host may be a cause. In every round of the new code, the machine's cores waited longer for the host's: 14.6, 12.4 and 13.6 s against 9.7, 10.4 and 8.6 s.
The guest saw at most 1.1% of its time stolen. These runs cannot tell the code's part from the host's.

**Two other figures are worse by more than the old range.** The largest worker's peak memory in the steady runs rose by 61 MB, and protection after the second kill came 93 ms later. Their causes were not looked for.

**No median of the waits changed by more than the width of the old range.** The steady median wait was longer in every pair, by under 1 ms, and so was the worst wait through the second kill, by 3 to 23 ms.
The steady 99th percentile and the worst wait through the first kill were shorter in every pair. Three runs are too few to call any of these a loss or a gain.

**Not measured:** the peak or saturated rate, the catch-up of a backlog, faults other than a kill, `tolerate` 2, state on a real disk, jobs other than Kestrel in Rust, the cost of any single fix, and the commits after 28064712.
