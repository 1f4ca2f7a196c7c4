# A time in milliseconds was refused only for a new key

**Found by** the test of endpoints and features at dd40b911.

**Showed.** A card with five payments sent its time in milliseconds, and was answered as if it had none.

**Cause.** Any history was taken as a sign that the key's times are made up.

**Fix.** Only a history that is itself in early 1970 is.

**Test.** `a_time_in_milliseconds_is_a_dead_letter_for_a_key_that_has_history_too`, in `crates/tarn/tests/jobs/features.rs`.
