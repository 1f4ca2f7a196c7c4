# operators-102: `UTC+05:30` was taken as -05:30

**Found by** the test of operators at dd40b911.

**Showed.** Daily windows were eleven hours off.

**Cause.** The parser takes any other text for a POSIX rule, whose sign is the opposite.

**Fix.** A zone is a name in the database, or an offset that may follow `UTC` or `GMT`. The plan has the bare offset, so a stopped job's windows of the wrong zone are not mixed with new ones.

**Cost.** POSIX rules are refused. A stopped job with such a zone must discard that stage.

**Tests.** `crates/tarn/tests/jobs/time_zones.rs` and `python/tests/test_punctuality.py`.
