# audit-61: a transactional sink waits for ever for an abort marker that Kafka has lost

**Fixed.** It broke P37, by which the job stops and says what is missing, and P39, by which there is a way out. No output was wrong.

**Showed.** In the campaign's seed 36006, with `--backups`. The job was killed, its output topics were put back from a backup, and it rightly failed. Then the newest topics were put back.
Those were saved before Kafka had aborted the open transactions, and so had no markers for them. The job stayed `rolling-back` for the 120 s that the rig allows, with the warning
"cannot fence a sink: partition 0 of topic ... does not yet show how a transaction ended".

One loss is enough: a sink dies with a transaction open, its broker restarts and aborts that, and an output partition then loses its end before the sink has opened again.
By reading, `tarn recover` was refused, since the job had not failed.

**Cause.** An abort by a new coordinator leaves a transaction in doubt, so the sink looks for its marker in each partition (`kafka/inquest/`). A partition that ends before the marker is `Unfinished`.
That counted as lost output only if the transaction committed somewhere. Otherwise it was `Unavailable`, even when `is_settled` said that Kafka had written every marker that it would. Nothing writes another.

**When a partition that has lost nothing shows no marker.** A client of raw requests asked this of Kafka 4.2.0. Each transaction had messages in half of its partitions and none in the rest.
The client initialised the id again, and took each partition's first answer that was no error. Each case ran once, and the pause twice.

| case | the abort marker, with a higher epoch |
| --- | --- |
| Three brokers: no fault; the coordinator killed or paused; all killed before the abort | In all six partitions |
| Three brokers: one or all killed just after the abort | In all six. Until then a new leader gave errors, and never an earlier end |
| One broker: the transaction timed out; it had the last epoch, 32,766, and the broker restarted | In both partitions |
| A leader that was paused, and deposed meanwhile | **Not shown.** On waking it gave its old end, without an error, in four partitions of four |
| A compacted partition | **Emptied.** The batch stays, with its producer and epoch. That is [audit-64](audit-64-emptied-abort-marker.md) |

**Fix.** If Kafka has written every marker and a partition has none, the job fails, and names the partition. To go on would be unsafe: the lost marker may have been the only commit of a torn transaction.
A deposed leader must not cause that. So a search that has ended in vain first takes the leaders from the transaction's coordinator, which knows who took the markers, and then goes on for three seconds as before.
The client never goes back to an earlier leader.

**Test.** `torn::an_output_that_has_lost_the_end_of_an_aborted_transaction_stops_the_job_until_that_is_given_up`, in `tarn-connectors/tests/kafka`. A second sink there loses nothing, and opens. Without the fix, the first never gets an answer.
`a_marker_is_not_taken_for_lost_on_the_word_of_a_deposed_leader`, in `kafka/inquest/tests.rs`, has two made-up brokers: a deposed leader that is prompt, and a coordinator that is slow. It fails if the coordinator is not asked, and if the client goes back to an earlier leader.

Seed 36006 was run again. The job stopped with the new error, and the round broke no promise. In two more rounds of that loss, `tarn recover --yes` then had the job running, and each input had its effect on state once.

**Cost.** One more search and one request for metadata, only where a marker was not found. Nothing that is stored or sent between Tarn's processes has changed.

**Checked.** An independent review found no fault. It cut an output's leader off from the other two brokers, but not from the client, until it was deposed, and changed the client to refresh its metadata from that broker alone.
Without the step that asks the coordinator, the sound job was failed for a lost marker. With it, the same sink opened at the right position. That ran once, and is not in the suite, since the real client asks the brokers in turn.
The rest is by reading. A late marker keeps the id from being initialised. A new leader whose high watermark is behind gives an error, not an end. Retention and `DeleteRecords` show as deleted messages, as before.
An intent is written only once all its partitions are in the transaction, so each gets a marker, written to or not. The check of earlier transactions' receipts does not ask the coordinator, and still relies on asking the brokers in turn for three seconds.
