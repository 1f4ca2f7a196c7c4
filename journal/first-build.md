# The first build

**The problem.** A new project's first build took 14 minutes on four cores, and adding one dependency compiled RocksDB again.
`librocksdb-sys` compiles some 350 files one by one, and each parses much the same headers. Cargo runs that build script
again whenever a feature of one of its own dependencies changes, and for each project and profile.

**Measured** in processor seconds, on 16 cores of an AMD EPYC VM that other builds kept 6 to 20 times overloaded. That
inflates the figures, and unevenly: `rustls` took 26 s in one build and 36 s in the next. `scripts/time-first-build` gives
the time that a user waits.

| | processor seconds | load |
| --- | --- | --- |
| Everything but RocksDB, with every connector | 1,049 | lower |
| The same with none, as `tarn new` now has it | 824 | higher |
| RocksDB as four units at `-O2`, and its options and utilities at `-O1` | 472 | lower |
| **RocksDB as six units at `-O2`** | 598 | higher |
| Its block-based tables alone, at `-O2` and at `-O1`, side by side | 57 and 40 | higher |

The critical path is `bindgen`, then the six units side by side (about 100 s each), then `tarn-connectors` (45 s) and
`tarn-runtime` (150 s), which spread over all cores. On four cores the total matters more than that path.

**The choice.**

- `tarn-rocksdb` compiles the same sources as a few large units, which RocksDB's own makefile also supports. It leaves out
  transactions, backups and other parts that Tarn never calls.
- The library goes to `~/.cache/tarn` (or under `XDG_CACHE_HOME`), named by a hash of RocksDB's version, the compiler and its
  flags. It takes 26 MB, and may be deleted at any time.
- Kafka, PostgreSQL, S3, Avro and Protobuf are features. etcd is not, since it needs no library of its own.

**What a user waits**, on four cores of that VM while its other 28 were overloaded. Each was run once.

| build of a project from `tarn new` | seconds | processor seconds |
| --- | --- | --- |
| The first, with RocksDB in the cache, where building the `tarn` command leaves it | 182 | 655 |
| The first, with nothing compiled on the machine | **327** | 1,073 |
| After adding `kafka`, `s3` and `avro`. RocksDB is not compiled again, but most Rust crates are | 178 | 647 |

So the aim of five minutes is missed with an empty cache, and that of two minutes is missed either way. Of the 182 s, the
largest parts were `aws-lc-sys` (77 s of one core), `tarn-runtime` (52 s) and `tarn-protocol` (32 s).

**What it costs.** RocksDB is now compiled at `-O2`, its own default, and no longer at Cargo's `-O3`. The effect on a job
with large state has not been measured. Each unit needs up to 2 GiB of memory. A project must have the line in `.cargo/config.toml` that
`tarn new` writes, and cannot use the `rocksdb` crate's transactions or compression features unless it removes that line.

**Turned down.** `-O1` would save 29% of RocksDB's share, at a cost to every job with large state that was not measured.
Debian 12's RocksDB is 7.8, and the bindings are for 11.8. A prebuilt library would need somewhere to be published.

**Wrong guesses.** That RocksDB was nearly all of it: once it is compiled in units, Rust takes longer. And that all of
`utilities/transactions` and the trie index could go: compaction and the options' registry call into them.

## Since state has had a store of its own

With [segments](segments.md), a job needs RocksDB only to read the tables that stored formats 19 and 20 saved. That happens in the job's own workers.

| option | verdict |
| --- | --- |
| A reader of RocksDB's tables in Rust | No feature to choose, but a second implementation of another project's format, which would run once for each job |
| The `tarn` command converts the checkpoint | Every upgrade on a cluster would need one more step, and all state would pass through one process |
| A feature that is off by default | Existing projects would be refused until they were edited |
| **A feature that is on by default, and that `tarn new` leaves out** | Chosen. A build without it refuses old tables before it has changed anything, and says what to add |

The embedded log's server has a feature of its own, which only the `tarn` command turns on. A new project no longer needs `.cargo/config.toml` or libclang.
