# Making `make test` quick

**The problem.** `make test` ran its steps in turn, and took 2,058 to 2,207 s on 32 cores in earlier runs. Over half of that was compiling, much of it on few cores.
The engine was compiled five times, and every job at least twice: `proptest` turns on features of `regex-syntax`, so `cargo build` and `cargo test` share nothing from `tarn-runtime` on.

**The choice.** [`.ci/everything.py`](../.ci/everything.py) has two stages. [A second round](#a-second-round-26-minutes-and-22-gb) changed their parts.

1. Four builds run side by side, each in a folder of its own: the release binaries with their integration tests; all unit tests and the tests of `tarn` and `tarn-sim`, with
   overflow checks; the Python extension; and lint. Each test is compiled and run in only one of them. The programs come from Cargo's own messages, so there is no list.
2. The suites run side by side, each on its own cores and in its own namespaces, the longest first.

**Measured** once each, on a new and quiet VM of 32 AMD EPYC cores, with nothing downloaded or compiled beforehand.

| run | builds, s | their processor time, s | suites, s | in all, s | what ended last |
| --- | --- | --- | --- | --- | --- |
| The first runner, on 72ae7e51 | 610 | 11,900 | 420 | 1,034 | The tests of `tarn` compiled for 386 s |
| Those tests not optimised, and jobs that no longer sort every map | 360 | 9,000 | 385 | 749 | The same, for 123 s |
| With a current etcd to build, some tens of new tests, and the build with overflow checks at full priority | 401 | 10,100 | 465 | 872 | The same, for 133 s |

Some tests failed in each run, and a failure can lengthen a suite by a minute. The VMs differed, and so did the code.
In that run RocksDB took 140 s and not 104, since two builds and Go competed with it, so all now yield to the release build again. That has not been timed.
A machine that has built Tarn before has RocksDB in its cache. `target/` came to 12 GB, and the disk in use grew by 18.6 GB at most, with downloads, packages and the tests' files.

| option | outcome |
| --- | --- |
| Start suites while builds still run | Turned down. The builds keep every core busy until their last minute, and a worker that shares a core with a compiler is rightly replaced |
| One folder for all builds | It saves compiling dependencies three more times, but Cargo then runs one build at a time. Machines with under eight cores do so |
| Folders that outlive the checkout | Turned down. They grow without bound, and do nothing for a new machine |
| nextest | Turned down in an earlier review. It runs a process for each test, so shared servers would start again for each |
| Two cores for each fault case that needs no cluster | Not tried. It would save about 30 s (computed), and the cases have always had four |
| The simulator in the idle class, on the suites' cores | Turned down. Tarn's own background work is in that class |

**What the namespaces broke.** A test kills the launcher while a worker is paused, and expects that worker to end. The kernel wakes an orphaned process group only if its
new parent is in another session, and the shell that stood in for init was in the same one. Each suite now has a session of its own. Another test installs the wheel, and
so needed the network: its dependencies are now fetched beforehand. And Java names a file in `/tmp` after its pid, which two namespaces may share, so the servers keep no such file.

**Wrong guesses.** That Kestrel was the longest compilation: the tests of `tarn` took three times as long. And that `opt-level = 1` would shorten that. [Compiling a job](compiling-a-job.md) has both.

## A second round: 26 minutes and 22 GB

**The problem.** By 519d9e4a a run took 26 minutes and 22 GB. Python's tests had grown to 915 cases on four cores, and a job with line tables was 216 MB against 61 without. The aim was 15 minutes and 14 GB.

All figures here are from one run each, on 32 cores that had a load of 50 to 125 from other work. So they are in seconds of processor time, which such a load inflates too. **No whole run was timed.**

| change | what it gains by itself |
| --- | --- |
| Dependencies are compiled once, and linked into the folders of the checked build and the lint | The checked build compiled none, where they take 1,901 s. Lint keeps 344 s of its own, to check them |
| The extension is built with the workspace, and maturin only packs it | Packing took 10 s, and compiled nothing. Alone, the extension had compiled the engine and its dependencies again, of which the runtime and the connectors are 900 s |
| `regex-syntax` and `regex-automata` always have their default features | `cargo build` and `cargo test` now share the engine. Before, the tests' features reached it through `tracing` and through RocksDB's `bindgen` |
| Unit tests are optimised only in the protocol, the simulator and the two crates of state | Compiling the others anew took 934 s unoptimised. Optimised, that whole build took 2,617 s, of which about 500 are those four crates. Their tests then take 135 s on four cores, and `tarn/jobs` 96 s |
| The audit's jobs and `shapes`, which no test runs, are not optimised | 89 s, against about 600 |
| No line tables | `target/release` is 4.4 GB. The folders of the other two builds add 1.9 GB, and Python's environment 1.1 |
| `tarn/jobs` is compiled among the suites, on its own four cores | It takes 525 s, much of it on one thread, which would have ended the build stage with 31 idle cores |
| Java keeps Kafka's classes in an archive | To format a disk, start a broker and create a topic took 19.2 s, and now 8.9. Making the archive takes 29 s, among the builds |
| Python, `cli`, `kafka` and the fault cases are dealt into shards by their recorded times | Python's tests took 1,740 s on four cores, in nine shards that can now run side by side |
| Fault cases that need no cluster are a suite of their own | They get the two cores that they were designed for, and not four |
| Python's temporary files are in memory | Not measured. It is meant to prevent stalls like [ci-401](bugs/ci-401-saved-jobs-stalled-the-disk.md). The tests of disks, in Rust and in the fault suite, stay on a disk |

**What to expect,** by arithmetic. The builds come to about 10,500 s with RocksDB and etcd, which is six minutes or a little more. Python reserves 5,000 to 7,000 core-seconds. A fifth of `cli` reserved 1,600, before Kafka's archive, so all of it 6,000 to 8,000.
The fault cases reserve about 3,000, and the rest is guessed at 6,500. That makes **16 to 19 minutes if a quiet machine is no quicker for each core,** and so the aim may be missed.
`.ci/times.txt` has Python's times, a fifth of `cli`'s and the fault cases', from that crowded machine. Its lines for whole suites are partly guesses. A quiet run should replace it.

| option | outcome |
| --- | --- |
| Shards of four cores for `cli` and `kafka` too | Turned down untried. They have always had eight or twelve, over which the bursts of their brokers even out |
| Cut Rust's tests into runs of neighbouring names, just before long tests, since Rust always runs them in that order | Simulated with times drawn from the sample: 1,201 s of shards against 1,225 for dealing by length, where 1,060 is the least. Not worth its code |
| Python's Kestrel in a shard like any other | It fell behind its 2,000 payments a second, in a build at level 1 and beside three other tests. It has a shard to itself |
| Brokers with Java's first compiler only | It takes the 8.9 s to 6.2. Turned down, since some tests and all benchmarks want a quick broker |
| mimalloc's dynamic thread-local storage in every build, so that the extension shares even the `tarn` crate | Turned down, since every allocation of every job might pay. `make test` builds so, and `make build` does not |
| Unoptimised jobs for the tests of `cli` | Turned down. It would save about 1,600 s, but change the load that each test puts on its job |
| `opt-level = 0` for the whole checked profile, and 3 for `"*"` | Not tried. It would change build scripts too, so no dependency would be shared. The runner names the packages instead |

**Wrong guesses.** That `cli` mostly waits: its sample kept its cores three quarters busy, as did Python's tests. So running more tests than cores would gain little, and what is left is real work.
A Python job takes about 4 s to start and stop, of which two fifths are the interpreter, mostly importing, and a tenth is hashing. That is the largest single piece, at some hundreds of starts.

On two cores `make test` has run only on a toy workspace. By the sums above it takes about four hours there.

## A third round: room for the fault cases

**The problem.** Whole runs failed now and then, each by one test. A fault case fails if a sound worker is starved, and a whole cluster had four cores, while two compilers ran among the suites.

Now a cluster case has eight cores, and a local case four. `tarn/jobs` and the test that compiles a new project are built in the first stage, so nothing compiles beside a suite. That takes back two rows of the table above. No case's limits, timing or load have changed.
Two of the causes were in Tarn and not in the tests: [locks that the event loop shared with threads of low priority](priority-inversion.md), and checkpoints that kept an erased key's frames.

## A fourth round: two cores for each test

[Three tests with brokers failed by chance](bugs/ci-801-three-tests-failed-by-chance.md) while their shards were up to 95% busy. Python's tests, the command's and Kafka's now run four at a time on eight cores, where Python's shards were 50 to 70% busy.
The suites took 20 minutes in one run, where they had taken 14. Longer waits in the tests were turned down, since those would also hide a slow start.

## `make perf`

An edit in the runtime took three minutes to reach a benchmark. The profile `perf` is `release` with incremental compilation and 256 units, and the target builds only Kestrel, `tarn` and `tarn-bench`.
After a line was added to `TaskRunner::choose`, the build took **74 s on four cores** that other work shared, and 216 s of processor time. Kestrel ran 0.6 s later.
Of the 74 s, 10 were the runtime's front end and 7 the links, which more cores do not shorten. The other 57 were the runtime's units, which they do.
On 32 cores that ran nothing else, and after the runtime was split, such an edit took **11.2, 11.8 and 11.1 s** in 52c5ca89. The release build of 519d9e4a took 112 to 120 s there. [The comparison](against-519d9e4a.md) has the commands.
The first build takes 3,700 s of processor time and about 3.5 GB. Its Kestrel's speed was not compared with the release's.

## `make quick`

It builds only the protocol and the simulator, in the `dev` profile: incremental, at level 1, with overflow checks. On that VM it took 64 s the first time, and 29 s after
an edit, of which 5 s were compiling and 22 s the scenarios.
