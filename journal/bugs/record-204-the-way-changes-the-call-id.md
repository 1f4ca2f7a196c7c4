# record-204: a rollback changed the id of a call whose way was chosen by chance

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** An order and its payment met in a `process`, and whichever came second released the charge. All workers were killed four times, and 17 payments had two idempotency keys. So had 23 where a stage emitted another record first, for a random half.

**Cause.** What a stage emits is known by the record at hand, and by its place among that record's results. A call left before the step that chose those was safe, and a step that is taken afresh may choose otherwise.
No rule for naming records can end that, since Tarn cannot see that two results of a stage mean one payment.

**First fix.** A call waits until a complete cut has its step, if a stage on its way can choose: one with the job's own state, a `flat_map`, a session window, or a merge of two copies of a stream.
Where cuts are rarer than the silence, the task asks for one. A call that only reads does not wait: a GET, a Python function that takes no id, and whatever a service declares so.

| option | why not |
| --- | --- |
| Wait for the frontier | A rollback keeps only what a sink has committed past, or a cut has. A final step can still be taken afresh |
| Have the lookup's task commit an empty frame | Every such task would need a sink, and the default Kafka sink keeps its position in its output |
| Ask for a cut for every call | Cuts would never pause, and each is a write to etcd |

None of those three was built.

**Cost.** In a quiet job, 100 such calls left 125 ms after their steps at the median, and 230 ms at most, against 1 and 5 (one run each, on crowded cores). Such calls also stand still while cuts do, as when etcd is away.

**What that left.** A job that has failed goes on from its last committed output, and not from its last cut. A call that was made after that output could then get another id. So could any after going back to a savepoint, if chance chose otherwise.

**Fix.** The wait for a cut is gone. A write [waits for a sink's commit](../settled-calls.md), which a mend keeps too, and after such a stage it is [named by its author](../named-calls.md).

**Tests.** `python/tests/test_call_ids.py`, `python/tests/test_charges.py` and `crates/tarn/tests/jobs/call_names.rs`.
