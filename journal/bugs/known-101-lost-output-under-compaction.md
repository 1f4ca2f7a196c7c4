# known-101: lost output went unnoticed once compaction had passed over its place

**Found by** the test of the manual's caveats, at dd40b911.

**Showed.** A broker lost five outputs. Another producer filled their offsets and was compacted away, and the job went on.

**Cause.** A receipt whose batch was absent passed.

**Fix.** A receipt gets its batch's leader epoch when the sink closes or falls quiet. If the batch is later absent, the partition is asked where that epoch ended.

**Turned down.** Taking the epoch from the client's metadata, at no cost. It can be too low, and would then fail a job that had lost nothing.

**Cost.** One read for each partition at a stop, for up to two seconds. Still unnoticed: a loss that retention has passed over, one within a single leader epoch, and one of a batch whose sink died before it learned the epoch.

**Test.** `lost_output_is_noticed_though_compaction_...` in `tarn-connectors/tests/kafka/losses.rs`.
