# Timed against 519d9e4a

**The questions.** The changes since 519d9e4a mended wrong answers and [split the runtime](splitting-the-runtime.md) into crates.
Is Kestrel any slower? And does an edit in the worker now reach Kestrel's programs in under a minute?

The old commit is 519d9e4a, and the new one is 52c5ca89. Each question had a virtual machine of 32 EPYC cores and 128 GiB, which ran nothing else, though its host had other tenants.
Old and new ran in turn, three times each, the old first. The tables list the runs in that order.

## Kestrel's speed

Kestrel ran through Kafka, with eight workers on eight cores. Every verdict was right: 154 million in the old code's runs, and 156 million in the new code's.

```sh
scripts/servers install kafka
scripts/with-tools cargo build --release --workspace --locked --bin tarn --bin kestrel --bin tarn-bench
common="--dir /dev/shm --kafka --workers 8 --cpus 0-7 --input-retention 60s"
taskset -c 8-31 target/release/tarn-bench saturate $common --preload 500000 --warm-up 8s --seconds 20
taskset -c 8-31 target/release/tarn-bench crash $common --rate 300000 --warm-up 11s --faults 2
```

| scenario | figure | 519d9e4a | 52c5ca89 |
| --- | --- | --- | --- |
| `saturate` | Payments a second | 837,504; 1,004,087; 954,172 | 1,016,021; 1,067,953; 805,337 |
| `saturate` | Payments for each core-second | 104,893; 125,767; 119,531 | 127,253; 133,884; 101,123 |
| `crash` | Worst wait, ms | 324; 266; 319 | 243; 252; 264 |
| `crash` | 99th percentile of the waits, ms | 137; 82; 123 | 82; 92; 99 |
| `crash` | Payments for each core-second | 55,445; 64,771; 53,059 | 64,362; 59,479; 58,157 |

These runs show no slowdown, but they are too noisy to rule out one of a tenth. Saturated, the new code was 21% faster in the first pair, 6% faster in the second, and 16% slower in the third.
Its median is 6% higher, and it had both the fastest run and the slowest. In each commit's slowest round, the machine's cores waited longer for the host's than in its fastest:
3.6 s against 0.9 s for the old code, and 10.0 s against 0.9 s for the new. That suggests other tenants as a cause, but does not prove it. The guest saw at most 0.1% of its time stolen.

Each kill took one takeover, and nothing rolled back. The new code's worst wait was shorter in each pair, but six kills are too few to call that a gain.

## The edit loop

After a first build, each run added one more line at the top of `TaskRunner::choose`, and then timed the build. The line was `if std::hint::black_box(0_u64) == N { return None; }`, where N is the run's number.
The function is in `crates/tarn-runtime/src/worker/task/mod.rs` in the old commit, and in `crates/tarn-worker/src/task/mod.rs` in the new. Kestrel's checksum changed in every run.

```sh
# 519d9e4a, which has no quicker profile for a benchmark
time scripts/with-tools cargo build --profile release --workspace --locked --bin kestrel --bin tarn --bin tarn-bench
# 52c5ca89, as `make perf` builds
time scripts/with-tools cargo build --profile perf --workspace --locked --bin kestrel --bin tarn --bin tarn-bench
```

| figure | 519d9e4a | 52c5ca89 |
| --- | --- | --- |
| Seconds until the programs are built | 120.0; 114.6; 112.5 | 11.2; 11.8; 11.1 |
| Seconds of processor time | 828; 789; 784 | 59; 69; 57 |

The goal is met, at a tenth of the old time. The gain is that of the split and the incremental profile together, and the old build also writes debugging information, which the new one does not.
These runs do not tell those causes apart. The edit is a small one, inside one function. An edit to a type, or to generic code that jobs compile, may take much longer.

**Not measured:** the commits after 52c5ca89, `tolerate` 2, faults other than a kill, faults near the peak rate, jobs in Python, the new commit's edit loop in the release profile, and the speed of a Kestrel that `make perf` builds.
