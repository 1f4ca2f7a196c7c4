# state-503: with several checkpoint stores, a rollback's downloads take 64 MiB of memory for each store, outside the budget

**Found by** a test of state that is larger than memory, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB."

**Trigger.** `--checkpoints` names eight stores, and a worker with eight tasks loses its disk. Its files have 6 to 10 MiB, and each connection gets 4 MiB a second.

**Expected** at most 192 MiB with `--memory 64MiB`. **Got** 418 MiB, and 216 MiB with five stores.

**Repeats.** 2 of 2 with eight stores (418 and 338 MiB). The control has one store: 68 MiB.

**Cause.** crates/tarn-state/src/checkpoints/mod.rs:183 gives each store its own `downloads` semaphore of eight pieces of 8 MiB. `SpreadCheckpoints::with_upload_memory` shares the limit for uploads only.

**Fix.** All stores share one limit, which is a sixteenth of `memory`, but at least the 64 MiB of one store and at most that for each.

**Cost.** A worker with under 1 GiB downloads eight pieces at a time, however many stores there are.

**Test.** `more_stores_take_no_more_memory_for_downloads_than_is_given` in `checkpoints/spread.rs`.
