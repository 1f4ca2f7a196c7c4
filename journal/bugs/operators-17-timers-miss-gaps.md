# operators-17: event-time timers missed gaps in a backlog, even after a sort

**Showed.** A later record came before the timer in 9,893 of 31,991 gaps ([the second trial of the manual](../a-new-user.md)).

**Cause.** A stage took a step's records first and its watermark afterwards. From a backlog, one step's records span many gaps.

**Fix.** What a sort or an event-time timer releases bears its time. Before each such record, a stage with timers moves its watermark up to the
earliest time in the rest of the batch, and fires what is due. Each pipe now has a watermark of its own, so that a slow branch beside
it does not hold that back. This ends where records are shuffled, wait for a lookup or are joined by another stream's: sort again there.

**Test.** `timers_after_a_sort_find_every_gap_live_and_in_a_backlog`, and
`timers_after_a_sort_keep_their_place_however_many_are_due_there_or_on_another_branch`.

**Cost.** Timers that are due between two sorted records fire in one step, and their output is in memory together. Not measured.

**Checked.** A random test against batch answers, with faults, rescales and only a few timers in each step, found [operators-18](operators-18-gaps-after-a-restart.md). With that fixed, 520 seeds pass.
The cost was a bug, [operators-19](operators-19-timers-between-sorted-records.md): the output of those timers could outgrow memory or a frame.
