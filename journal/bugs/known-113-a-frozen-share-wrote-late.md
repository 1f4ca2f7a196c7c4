# known-113: a run of an import's share wrote after another had ended

**Found by** reading, with [the lease](two-runs-of-one-share.md).

**Showed.** One run of a share was frozen, and a second took its lease and ended well. The first one's command then replaced the second's tasks, whose receipt stood.

**Cause.** Both runs write the same objects, and the lease does not reach the object store.

**Fix.** A run removes its share's parts, and makes sure that it still had the lease afterwards. It then only creates parts, and fails if one is there. Its receipt is a swap on the version that it withdrew. So a receipt stands for one run's tasks. A run that wakes while it is removing parts can still take some away, and the job then fails and names them.

**Cost.** A request for each task. An import in shares needs a store with conditional writes, as savepoints do.

**Tests.** `a_run_of_a_share_that_wakes_after_another_has_ended_replaces_nothing`, in `crates/tarn-cli/tests/cli/beginnings.rs`, and `a_run_that_wakes_after_another_has_begun_leaves_no_receipt`.
