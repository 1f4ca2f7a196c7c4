# A job could start from a shared import that lacked rows

**Found** by reading. Every run of a share writes the same stopping point, one task at a time, and a receipt was never taken back. So the job could start in three wrong ways:

- A share is run again with mended files, and fails halfway. Its old receipt stands for tasks of both runs.
- The last other share ends while that repeat runs. The job starts from the old rows, and the repeat says that it has imported the new ones.
- The coordinators refuse an import, because share 0 has seen rows that share 1 lacks. Mending share 0 removes that proof, and a restarted coordinator accepts share 1 as it is.

**Fix.** A share withdraws its receipt before it writes, and fails if the job's record has changed meanwhile. A coordinator reads all receipts again after each wait, and withdraws them all when it refuses.
A stopping point for each run would need a record that names one for each task.

Two runs of one share at the same time were not kept apart. [A lease](two-runs-of-one-share.md) and [parts that replace none](known-113-a-frozen-share-wrote-late.md) have since mended that.

**Tests.** `after_a_refusal_one_mended_share_does_not_let_in_another_that_lacks_rows`, and the failed repeat in `machines_import_a_share_each_and_the_job_starts_once_all_have`.
