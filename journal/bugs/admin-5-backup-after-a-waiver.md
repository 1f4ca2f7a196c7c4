# admin-5: after `tarn recover`, an older backup of PostgreSQL goes unnoticed

**Found** by the test of the operator's tools at dd40b911.

**Showed.** The table ended with rows 1, 2, 5 and 6, and no warning.

**Cause.** A waiver has sinks count afresh, and kept no former counts.

**Fix.** Its rollback notes each table's position as that of a former sink.

**Cost and limits.** One read for each task that writes a table. Streams' positions are not noted.

**Tests.** `a_backup_from_before_a_waiver_is_noticed`.
