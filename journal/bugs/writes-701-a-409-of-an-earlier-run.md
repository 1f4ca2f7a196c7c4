# writes-701: a 409 that comes of an earlier run ends as a refusal

**Found by** a test of writes on real processes, at 14d68c8a.

**Showed.** A backfill made 20 named writes to a bank that takes 9 s for each, and answers 409 while it is at work. It was interrupted and run again at once, as [the manual](../../docs/backfills.md) allows.
The second run completed, and showed all 20 payments as refused with 409. The bank had charged all 20. A live job that was cancelled and started in a new folder did the same.
With a wait for the bank between the two backfills, every receipt was right. [The manual](../../docs/calls.md#what-can-still-differ) promises to doubt a 409 wherever there may have been an earlier attempt.

**Cause.** A named write now has one key in every run of a job. But `serve` in `operators/caller.rs` doubts a 409 only for an inherited call, or if `may_repeat` is set.
`may_repeat_calls` in the worker's `stepping.rs` sets that only after an import or a waiver, and a backfill never sets it. Both date from when each run had keys of its own.

**Fix.** A named write's 409 is doubted for a timeout after any start of its task, in a job or a backfill. So a true 409 in that time comes up to a timeout later. A test run is left out.

**Test.** `test_a_backfill_that_is_run_again_doubts_a_conflict_with_its_earlier_run`.
