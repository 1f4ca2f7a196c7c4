# tools-611: a share that was written to another checkpoint store is accepted

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** One of two shares ran where `--checkpoints` meant another folder. It said that it was imported. The launcher replaced the stopped job's record, and the job failed for a missing part, with the advice to restore a backup or to run `tarn recover`. Without `--from` it failed in the same way, so its own stopping point was out of reach. With one store, it runs.

**Cause.** `shares::write` in `tarn-runtime/src/admission/import/shares.rs` does not look for the store's marker, and `await_all` trusts the receipts without looking for the parts.

**Fix.** The coordinator looks for every part and file of the stopping point before the swap. It withdraws the receipts of the shares that lack any, and is refused with their numbers.

**Cost.** A read of each part, and a listing.

**Test.** `test_a_share_that_was_written_to_another_store_is_refused` in `python/tests/test_recoveries.py`.
