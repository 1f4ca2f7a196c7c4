# record-204: a rollback changes the id of a call whose way was chosen by chance (open)

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** An order and its payment met in a `process`, and whichever came second released the charge. All workers were killed four times, and 17 payments had two idempotency keys. So had 23 where a stage emitted another record first, for a random half.

**Cause.** What a stage emits is known by the record at hand, and by its place among that record's results. A call leaves before the step that chose those is final, and a step that is taken afresh may choose otherwise.

**No rule for naming records can end it,** since Tarn cannot see that two results of a stage mean one payment. The cure is to make no call until its step is final. That adds a commit's wait to every lookup, and the protocol would have to tell each task's lookups of finality. It was not built.

**Test.** `a_charge_has_one_id_whichever_record_releases_it`, in `crates/tarn/tests/jobs/call_ids.rs`, is expected to fail.
