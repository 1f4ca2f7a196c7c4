# audit-61: a transactional sink waits for ever for an abort marker that Kafka has lost

**Open.** It breaks P37, by which the job stops and says what is missing, and P39, by which there is a way out. No output is wrong.

**Showed.** In the campaign's seed 36006, with `--backups`. The job was killed, its output topics were put back from a backup, and it rightly failed. Then the newest topics were put back.
Those were saved before Kafka had aborted the open transactions, and so had no markers for them. The job stayed `rolling-back` for the 120 s that the rig allows, with the warning
"cannot fence a sink: partition 0 of topic ... does not yet show how a transaction ended".

One loss is enough: a sink dies with a transaction open, its broker restarts and aborts that, and an output partition then loses its end before the sink has opened again.
By reading, `tarn recover` is refused, since the job has not failed.

**Cause.** An abort by a new coordinator leaves a transaction in doubt, so the sink looks for its marker in each partition (`kafka/inquest.rs`). A partition that ends before the marker is `Unfinished`.
That counts as lost output only if the transaction committed somewhere. Otherwise it is `Unavailable`, even when `is_settled` says that Kafka has written every marker that it will. Nothing writes another.

**A fix** has not been tried. A settled transaction that is `Unfinished` could fail the job for lost output in either case. To go on instead would be unsafe: the lost marker may have been the commit of a torn transaction.
First make sure that a partition which has lost nothing always gets a marker.

**Test.** `torn::known_issues::a_sink_opens_or_stops_the_job_if_an_output_has_lost_the_end_of_an_aborted_transaction`, in `tarn-connectors/tests/kafka`, which is expected to fail.
It has that one loss, and a second sink that loses nothing and opens. It showed the bug 21 times of 21 on crowded cores.
