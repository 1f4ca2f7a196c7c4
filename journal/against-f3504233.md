# Timed against f3504233

**The question.** Many bugs have been fixed since f3504233. Did the fixes make Kestrel slower?

There are two comparisons. [The later one](#e8b41aac-saturated-and-under-heavy-load) found no loss in saturated work for each core-second, and none in the worst wait after a fault.
It found that the largest saturated worker takes 14% more memory. Under heavy load, the median wait and the time until the job is protected again are probably longer too.
[The earlier one](#28064712-at-300000-payments-a-second) ran at a lower rate, and found that a payment may take 3 or 4% more processor time.

## e8b41aac, saturated and under heavy load

The old commit is f3504233, and the new one is e8b41aac. Both ran on one virtual machine of 32 EPYC cores and 128 GiB, which ran nothing else, though its host had other tenants.
They took turns for three rounds each, the old first, and no round was run beforehand to warm the machine. Each was built in its own checkout, and judged by its own `tarn-bench`. Every run drew a fresh seed.
In each round `saturate` ran alone, and then `crash` and `silence` ran side by side.

```sh
scripts/servers install kafka
scripts/with-tools cargo build --release --workspace --locked --bin tarn --bin kestrel --bin tarn-bench
bench=target/release/tarn-bench
common="--dir /dev/shm --kafka --workers 8 --input-retention 60s --preload 640000 --warm-up 8s"
taskset -c 8-31 $bench saturate $common --cpus 0-7 --seconds 20
taskset -c 8-15 $bench crash $common --cpus 0-7 --rate 630000 --faults 3 &
sleep 2
taskset -c 24-31 $bench silence --signals-only $common --cpus 16-23 --rate 630000 --faults 3
wait
```

No search for the peak rate was run. The faults' rate of 630,000 is 52% of the old code's median saturated rate. That is about 70% of its peak, if the peak is three quarters of the saturated rate.
`crash` kills three workers in turn. `silence` pauses one, slows another to a tenth of its time, and pauses a third.

### Every run

The checker found every verdict right: 435.6 million in the old code's runs, and 452.8 million in the new code's. Each fault took one takeover, nothing rolled back, and every run with faults kept up with its rate.

**The first round of each commit was disturbed.** The machine's cores waited for the host's for 101.5, 3.5 and 2.3 s in the old code's rounds, and for 22.3, 2.4 and 4.5 s in the new code's.
The old code's first saturated run also had a takeover, though no fault was struck, and its cause was not looked for. That round widens most of the old ranges, so the second and third pairs are the fairer ones.

Runs are listed in order. A change is in bold if the medians differ by more than the width of the old range.
The first fault always came 29.3 s after a checkpoint. The other two came within 5 s of one and 10 to 14 s after one, in whichever order the run met those moments.

| scenario | figure | old runs | median (range) | new runs | median (range) | change |
| --- | --- | --- | --- | --- | --- | --- |
| `saturate` | Payments for each core-second | 109,432; 153,179; 155,237 | 153,179 (109,432 to 155,237) | 158,505; 151,953; 172,724 | 158,505 (151,953 to 172,724) | +3.5% |
| `saturate` | Payments a second | 873,785; 1,218,006; 1,235,107 | 1,218,006 (873,785 to 1,235,107) | 1,236,393; 1,197,253; 1,357,864 | 1,236,393 (1,197,253 to 1,357,864) | +1.5% |
| `saturate` | Longest gap in output, ms | 386; 137; 70 | 137 (70 to 386) | 127; 139; 89 | 127 (89 to 139) | -7.3% |
| `saturate` | Largest worker's peak memory, MB | 2,256; 2,223; 2,256 | 2,256 (2,223 to 2,256) | 2,527; 2,565; 2,561 | 2,561 (2,527 to 2,565) | **+13.5%** |
| `saturate` | All processes' peak memory, MB | 17,829; 17,649; 17,951 | 17,829 (17,649 to 17,951) | 16,983; 17,497; 16,811 | 16,983 (16,811 to 17,497) | **-4.7%** |
| `crash` | Worst wait of the run, ms | 781; 565; 437 | 565 (437 to 781) | 606; 452; 475 | 475 (452 to 606) | -15.9% |
| `crash` | Worst wait through the first kill, ms | 781; 565; 437 | 565 (437 to 781) | 572; 452; 458 | 458 (452 to 572) | -18.9% |
| `crash` | The same through the second | 632; 494; 382 | 494 (382 to 632) | 606; 440; 475 | 475 (440 to 606) | -3.8% |
| `crash` | The same through the third | 603; 393; 340 | 393 (340 to 603) | 341; 317; 296 | 317 (296 to 341) | -19.3% |
| `crash` | Median wait, ms | 135.2; 53.8; 50.9 | 53.8 (50.9 to 135.2) | 78.8; 61.7; 61.7 | 61.7 (61.7 to 78.8) | +14.7% |
| `crash` | 99th percentile, ms | 397; 252; 225 | 252 (225 to 397) | 307; 268; 270 | 270 (268 to 307) | +7.1% |
| `crash` | Protected again after the first kill, ms | 17,020; 13,402; 13,076 | 13,402 (13,076 to 17,020) | 15,921; 14,390; 14,888 | 14,888 (14,390 to 15,921) | +11.1% |
| `crash` | The same after the second | 17,994; 7,900; 7,228 | 7,900 (7,228 to 17,994) | 8,548; 8,169; 8,487 | 8,487 (8,169 to 8,548) | +7.4% |
| `crash` | The same after the third | 13,611; 7,284; 6,945 | 7,284 (6,945 to 13,611) | 7,460; 8,187; 8,054 | 8,054 (7,460 to 8,187) | +10.6% |
| `crash` | Payments for each core-second | 86,757; 88,245; 88,495 | 88,245 (86,757 to 88,495) | 87,540; 86,187; 86,969 | 86,969 (86,187 to 87,540) | -1.4% |
| `crash` | Largest worker's peak memory, MB | 2,144; 2,036; 2,057 | 2,057 (2,036 to 2,144) | 2,125; 2,182; 2,066 | 2,125 (2,066 to 2,182) | +3.3% |
| `crash` | All processes' peak memory, MB | 15,062; 14,611; 14,576 | 14,611 (14,576 to 15,062) | 15,468; 15,384; 15,302 | 15,384 (15,302 to 15,468) | **+5.3%** |
| `crash` | Measured time, s | 73.0; 47.3; 46.1 | 47.3 (46.1 to 73.0) | 56.5; 55.8; 55.0 | 55.8 (55.0 to 56.5) | +18.0% |
| `silence` | Worst wait through the first pause, ms | 756; 772; 1,036 | 772 (756 to 1,036) | 738; 800; 560 | 738 (560 to 800) | -4.4% |
| `silence` | The same through the slowing | 1,140; 663; 817 | 817 (663 to 1,140) | 919; 725; 1,029 | 919 (725 to 1,029) | +12.5% |
| `silence` | The same through the second pause | 950; 542; 512 | 542 (512 to 950) | 506; 545; 522 | 522 (506 to 545) | -3.7% |
| `silence` | Median wait, ms | 121.9; 56.6; 55.0 | 56.6 (55.0 to 121.9) | 146.4; 71.2; 62.0 | 71.2 (62.0 to 146.4) | +25.8% |
| `silence` | 99th percentile, ms | 469; 358; 502 | 469 (358 to 502) | 432; 397; 356 | 397 (356 to 432) | -15.4% |
| `silence` | Protected again after the first pause, ms | 28,672; 13,052; 13,148 | 13,148 (13,052 to 28,672) | 14,841; 15,271; 14,975 | 14,975 (14,841 to 15,271) | +13.9% |
| `silence` | The same after the slowing | 15,119; 9,189; 9,055 | 9,189 (9,055 to 15,119) | 10,558; 11,240; 10,320 | 10,558 (10,320 to 11,240) | +14.9% |
| `silence` | The same after the second pause | 9,969; 7,161; 6,640 | 7,161 (6,640 to 9,969) | 14,705; 8,449; 7,197 | 8,449 (7,197 to 14,705) | +18.0% |
| `silence` | Payments for each core-second | 86,715; 88,170; 88,852 | 88,170 (86,715 to 88,852) | 87,416; 85,814; 89,000 | 87,416 (85,814 to 89,000) | -0.9% |
| `silence` | Largest worker's peak memory, MB | 2,109; 2,107; 2,071 | 2,107 (2,071 to 2,109) | 2,045; 2,171; 2,214 | 2,171 (2,045 to 2,214) | **+3.0%** |
| `silence` | All processes' peak memory, MB | 15,369; 14,729; 14,770 | 14,770 (14,729 to 15,369) | 15,799; 15,711; 15,715 | 15,715 (15,711 to 15,799) | **+6.4%** |
| `silence` | Measured time, s | 67.6; 46.8; 45.6 | 46.8 (45.6 to 67.6) | 48.6; 53.3; 65.0 | 53.3 (48.6 to 65.0) | +13.9% |

| scenario | old seeds | new seeds |
| --- | --- | --- |
| `saturate` | 138931384; 4023072995; 2640750050 | 3049161286; 2527423346; 3224170341 |
| `crash` | 460191225; 4062285853; 2488205038 | 657860005; 1875068213; 3529251749 |
| `silence` | 2491066252; 1969086563; 2762775311 | 2414211762; 942807571; 2444590194 |

### What the runs show

**Saturated work for each core-second has not measurably changed.** In the two quiet pairs the new code did 0.8% less and 11.3% more. At the fixed rate it did about 1% less in the medians, which is within the old range.

**The worst waits have not measurably changed either.** The longest after a kill was 781 ms in the old code and 606 ms in the new. After a pause it was 1,036 and 800 ms, and after a slowing it was 1,140 and 1,029 ms.

**The new code takes more memory in most of these measures.** The largest saturated worker's peak rose by 305 MB, although the peak of all processes together fell by 5%. In the runs with faults, that total rose by 5 or 6%.

**The median wait under faults is probably longer, and protection probably returns later.** In the two quiet pairs, the median wait was 7 to 15 ms longer in both scenarios.
Protection returned later after all twelve faults of those pairs, by 0.3 to 2.2 s. Their measured times were also 7 to 19 s longer, since each fault waits for protection and for its moment after a checkpoint.
The disturbed round makes the old ranges wider than these differences, so they are not established.

One candidate for those costs is 610f7af4, which added [reserves](reserves.md). A standby now keeps a checkpoint's cut, and an heir uploads the part that its dead primary owed while new standbys are being copied.
That is a guess from reading the change. No run was profiled, and no commit between the two was timed here.

**Not measured:** the peak rate, a steady or light load without faults, cut links, double kills, `tolerate` 2, state on a real disk, more than one machine, jobs other than Kestrel in Rust, the cost of any single fix, and the commits after e8b41aac.
Each run had three faults, where a full recovery figure takes ten.

## 28064712, at 300,000 payments a second

The old commit is f3504233, and the new one is 28064712. Both ran on one virtual machine of 32 EPYC cores and 128 GiB, which ran nothing else, though its host had other tenants.
Old and new ran in turn, three times each, the old first. Each was built in its own checkout, and judged by its own `tarn-bench`.

```sh
scripts/servers install kafka
scripts/with-tools cargo build --release --workspace --locked --bin tarn --bin kestrel --bin tarn-bench
common="--dir /dev/shm --kafka --workers 8 --cpus 0-7 --input-retention 60s --rate 300000"
taskset -c 8-31 target/release/tarn-bench steady $common --warm-up 10s --seconds 24
taskset -c 8-31 target/release/tarn-bench crash $common --warm-up 11s --faults 2
```

### The figures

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

### What they show

**The new code may take 3 or 4% more processor time.** It took more in five of the six pairs. With kills the difference exceeds the old range, and in the steady runs it does not.
The host may be a cause. In every round of the new code, the machine's cores waited longer for the host's: 14.6, 12.4 and 13.6 s against 9.7, 10.4 and 8.6 s.
The guest saw at most 1.1% of its time stolen. These runs cannot tell the code's part from the host's.

**Two other figures are worse by more than the old range.** The largest worker's peak memory in the steady runs rose by 61 MB, and protection after the second kill came 93 ms later. Their causes were not looked for.

**No median of the waits changed by more than the width of the old range.** The steady median wait was longer in every pair, by under 1 ms, and so was the worst wait through the second kill, by 3 to 23 ms.
The steady 99th percentile and the worst wait through the first kill were shorter in every pair. Three runs are too few to call any of these a loss or a gain.

**Not measured in this comparison:** the peak or saturated rate, the catch-up of a backlog, faults other than a kill, `tolerate` 2, state on a real disk, jobs other than Kestrel in Rust, the cost of any single fix, and the commits after 28064712.
