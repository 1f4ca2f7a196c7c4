# state-702: going back reads the messages that `--start-at` had skipped

**Found by** a test of savepoints with real processes and Kafka, at 28064712. It is what was left of [tools-610](tools-610-going-back-moves-a-sources-start.md).

**Showed.** A job gained a source of refunds in a start from a savepoint, and `--start-at STREAM=latest` skipped a refund that was already in the topic. The job then went back to an older savepoint, which lacks that source, with the same code and `--yes`. It paid the skipped refund.
The question spoke only of input that is read again. [The guide](../../docs/savepoints.md#starting-from-one) says that such a source is read "from where the job first began to read it", or that Tarn asks. With `start="latest"` in the code and no flag, the refund stays skipped.

**Cause.** Offsets that an import chooses become the tasks' positions, and get no record in the control store. So `Starting::first_offsets` finds none. `start_of` in `tarn-runtime/src/admission/import/running.rs` then trusts the code's setting if that is a time or `earliest`, which is the default.

**Fix.** An import records the offsets that it gives a source, under that source's origin. If the parts say `Began::Given` and there is no record, as after an earlier release's import, Tarn asks for `--start-at`.
An import that never came to read does not count, so the next replaces its record. The first form of this fix kept it (heirs-803).
The record has no backup, so it also asks once a control store has been lost.

**Cost.** A write to the control store for each such source.

**Test.** `test_going_back_reads_nothing_from_before_the_start_that_an_import_gave_a_source` in `python/tests/test_going_back_on_kafka.py`.
`test_going_back_does_not_start_a_source_where_a_failed_import_would_have` in `test_recoveries.py` has the failed import.
