# record-208: features forgot a key while its record waited in a window

**Found by** the test of a loaded job at 0ad24a04.

**Showed.** After a quiet spell, the counts were 1, 2, 3, 1.

**Cause.** An idle key was removed by the read mark alone, which windows and event timers do not hold.

**Fix.** After a window or event-time timers, a key also stays until the watermark is the longest range and `lag` past its newest record.

**Cost.** While the whole input is quiet, its last keys stay.

**Test.** `a_key_is_kept_while_its_punctual_record_waits_in_a_window`, in `crates/tarn/tests/jobs/features.rs`.
