# audit-63: a marker that the positions had lost was blamed on Kafka 4.3 and 4.4

**Fixed.** It broke P39, by which the error leads to a way out. The job was right to stop.

**Showed.** Three times in the campaign, with `--backups`, as in seed 36008. The positions topic was put back from a backup, and so ended in a transaction that Kafka had since finished.
The error said "Kafka 4.3 and 4.4 can do that, so use another release". The broker was 4.2.0.

**Cause.** The error knew of one reason for a missing marker, [KAFKA-20734](../lost-markers.md). Those releases have since been refused, which leaves a log that was cut back as the usual reason.

**Fix.** The error says that the partition has no marker and has lost its end, and how that comes about. It adds KAFKA-20734 only if the job would use such a release: with `trust.transactions=true`,
or once it has changed to the default sink. An output that lacks its marker gets the same error ([audit-61](audit-61-wait-for-a-lost-abort-marker.md)).

**Test.** `torn::a_marker_that_the_positions_have_lost_is_blamed_on_no_release_that_would_have_been_refused`, in `tarn-connectors/tests/kafka`, cuts the marker off, and reads the error with and without that option.

**Cost.** An alert that looks for "without marking it" must now look for "has no marker for it".

**Checked.** An independent review read the change and ran its test, and found no fault. The campaign's excuse for this error had become too wide, and was [narrowed](../changed-tests.md).
