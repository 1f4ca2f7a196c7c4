# limits-507: setting a 257th model put the first back to its old file

**Found by** a test of limits on the real programs, at f3504233.

**Showed.** Four regions of 260 had the old model, with no warning.

**Cause.** The record kept the last 256 choices, in force or not.

**Fix.** The limit counts only those that hold for no model of the present code.

**Cost.** None.

**Test.** `no_choice_that_is_in_force_is_dropped_for_lack_of_room`, in `crates/tarn-runtime/src/models.rs`.
