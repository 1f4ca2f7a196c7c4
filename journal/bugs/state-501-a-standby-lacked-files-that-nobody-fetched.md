# state-501: a protected job's standby lacked files that nobody was fetching

**Found by** a test of large state on real processes, with one slow read of the bucket.

**Showed.** The job said `protected`, and its primary was killed. The standby exited with "neither here nor on its way", and the job rolled back.

**Cause.** A standby that followed a checkpoint left out every file that any part in use had. But its lazy copy fetched only the files of its first snapshot. And `protected` asked whether a loan was open, and not whether the state had its files.

**Fix.** Each replica has [one keeper](../keepers-and-proofs.md#the-keeper) of its missing files. A standby leaves out only the files in its own keeper's books, and `protected` asks the state.

**Cost.** Pruning and the trimming of the ledger wait for a replica that still needs an older checkpoint.

**Test.** [The seeded test](../keepers-and-proofs.md#the-seeded-test).
