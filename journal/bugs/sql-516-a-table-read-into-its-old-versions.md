# sql-516 and sql-527: a discarded table was read again into its join's old versions

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** The job failed at the insert of a row whose deletion the join had forgotten. After a start from an export, the new column stayed null, since the export's version was the later.

**Cause.** The join was kept, because to discard it would have lost its waiting rows.

**Fix.** A join's versions go with its table, and [its rows stay](user-510-a-discard-dropped-waiting-records.md). Its watermark starts again too, or it would forget deletions while the older changes still came.

**Cost.** A row that only an export had is gone afterwards. The refusal says that the stream must have every row.

**Test.** `a_join_that_is_discarded_keeps_its_records_until_its_table_has_been_read_again`, in `crates/tarn/tests/waiting.rs`.
