# user-517: a wrong date did no harm live, but made most of a backlog late

**Found by** a test that used Tarn as a fraud team would, with real processes, at f3504233.

**Showed.** One payment in a hundred was dated two hours ahead, and the job read them three hours later. About 530,000 of 792,000 sound payments were late.

**Cause.** The source held a record's time against the clock at which it was read. So an outage of over an hour turned that guard off.

**Fix.** It holds the time against the clock at which the message came. For a message that is read within a second, that is the step's clock, as before. Otherwise it is the message's timestamp, kept between the clock and the last time that the partition was seen at its end. The step logs that bound.
A record from the future also takes part in a merge at the time when it came, so one among a partition's last few no longer holds up its lane.

**Test.** Two in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs), and the catch-up of [`one_answer`](../../crates/tarn-backfill/tests/one_answer/main.rs).

**Cost.** A timestamp that is over an hour too old keeps its record from moving the watermark, in a backlog whose start the source has not seen. One from before March 1973 counts as none. A wrong date under an equally wrong timestamp is still believed in a backlog, since nothing else says when it came.
