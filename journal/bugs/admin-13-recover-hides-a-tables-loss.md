# admin-13: `tarn recover` hides a table's lost rows if Kafka's positions are gone too

**Found** by the test of the operator's tools at dd40b911.

**Showed.** Two rows were gone, and the question spoke only of repeats.

**Cause.** One sink's lost position made every sink count as unknown.

**Fix.** A table is always judged by its own position.

**Cost and limits.** None.

**Tests.** `a_tables_loss_is_shown_though_kafka_has_lost_its_positions_too`.
