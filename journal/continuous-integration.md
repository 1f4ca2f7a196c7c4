# Making `make test` quick

**The problem.** `make test` ran its steps in turn, and took 2,058 to 2,207 s on 32 cores in earlier runs. Over half of that was compiling, much of it on few cores.
The engine was compiled five times, and every job at least twice: `proptest` turns on features of `regex-syntax`, so `cargo build` and `cargo test` share nothing from `tarn-runtime` on.

**The choice.** [`.ci/everything.py`](../.ci/everything.py) has two stages.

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

**What is left.** The suites are bound by the cores that they reserve, not by those that they use: the fault suite uses a third of its twelve. On two cores `make test` has not been
timed. By the sums above it takes about two hours there.

## `make quick`

It builds only the protocol and the simulator, in the `dev` profile: incremental, at level 1, with overflow checks. On that VM it took 64 s the first time, and 29 s after
an edit, of which 5 s were compiling and 22 s the scenarios.
