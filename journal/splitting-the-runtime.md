# Splitting the runtime

**Problem.** `tarn-runtime` was one crate of 31,000 lines. After an edit in the worker it took 88 s to compile, and Kestrel then took 92 s. The data path, restore and the ledger
were all about to be redesigned, by different hands. `worker/checkpoint/` restored, salvaged, rescaled, copied, uploaded and wrote the ledger. Fifteen imports pointed from shared code
into the worker or the coordinator, or from one of those into the other. `crates/tarn/src` had 57 entries side by side. These figures are from a review of 519d9e4a, on a busy machine.

| option | outcome |
| --- | --- |
| Three crates: the plan, the worker and the coordinator | Not enough. Settings, stores, admission and the status belong to neither process, and in the plan's crate they would have every tool wait for HTTP and the stores |
| **Four: those three, and `tarn-runtime` for what the processes share** | Chosen. `tarn-columns`, `tarn-savepoint` and `tarn-backfill` name only the plan's crate |
| Also a crate for the operators below `tarn`, so that no edit in the worker compiles `tarn` again | Not built. `make perf` is incremental, and operators and the typed API import each other |
| Make every `pub(crate)` a `pub` | Turned down. The compiler would no longer find dead code there |
| **Widen only what the compiler finds private** | Chosen. It took about ten rounds of `cargo check` |
| Move the files by hand, first or last | Turned down. Seven fixes were under way in the same files, so the move was a script, which was run again once they had merged |

**What moved where.** What both processes needed left both: a task's `TaskMeta` went to the plan, and a step's `Decisions`, the note of a death, starting offsets, the counters' names and the checks of the
stores' continuity went to the runtime. `retry` went to `tarn-connectors`, whose errors it sorts. The runtime's `run` is given the two processes' functions by `tarn`, so that it names neither crate.
The modules that only those two crates use are hidden from the documentation, so the lint for missing comments holds where it held before.

**Names.** `memo` is now `meta`, as its type and the checkpoint store already had it. A step's `choices` are its `decisions`, the protocol's `letter` is a `message`, and a standby's `mirror` is its broadcast cache.
`Program::mirrors` meant something else, and is `table_sources`. No public name of `tarn` has changed, and no stored byte: the pinned layouts differ only in the names of fields and types.

**Wrong guesses.**
- That whole files could move. Five `impl` blocks were for types that now lie in another crate, and about forty items had to leave their files.
- That a module's path might be stored, through `type_name`. It reaches only messages and checks within one process.
- That renaming by text is safe where the compiler is silent. It renamed a list of a random pick's choices too. Only reading the diff showed that.
- That opt-level 1 with incremental builds would make all targets cheap to build. They took 190 core-minutes, and 5 GB of cache. Most of that is the programs of jobs, in which the generic operators are compiled.

**What is left.** The targets of log lines have changed with the crates. `Process` still has all of a worker's fields, and restore is a folder and not yet one plan with one executor.
