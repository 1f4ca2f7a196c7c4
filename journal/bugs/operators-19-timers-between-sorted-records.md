# operators-19: all the timers between two sorted records fired in one step (partly fixed)

**Showed.** 100,000 timers fired in one step. The output of millions can outgrow memory or a frame.

**Cause.** Since [operators-17](operators-17-timers-miss-gaps.md), a stage fires all that is due before each sorted record, and it must take its whole batch.

**Fix.** Before a sort, or any other stage that releases records in order, runs, each later stage of the task gives its *horizon*: the time at
which more than 65,536 of its timers are due. Nothing is released from there on, and the watermark is held at the next record, so those timers
fire a share in each step. The records wait where they were stored, and the horizon follows from the timers alone, so nothing new is saved or replayed.

The horizon knows only the timers that were set before the step. So the stage next to a sort also counts those that it fires between records. Beyond 65,536, and one for each record, it *holds* the rest of its batch,
with the watermark that came after it, and goes on in the next step (`held.rs`). Its task takes no input meanwhile, and the sort releases nothing. Held records are in the memo, and a stop waits for them.

**Not fixed.** Only a stage that alone reads a sort's output holds records. In any other, the timers that a step sets, and that are due before its last sorted record, still all fire in it.
`timers_of_a_stage_that_is_not_next_to_the_sort_fire_a_share_in_each_step` is expected to fail. Holding in any stage was built, and taken out: a record that stays in its task may have fields that
serde skips, as a broadcast's has, and they would be lost unnoticed. And on one of two branches, held records would fall behind the other's ([operators-5](operators-5-order-of-branches.md)).
What is left is to run the stages after a sort several times in a step. That was not tried: a sort cannot know beforehand which record will set the timers, so it would have to release one instant at a time.

**Test.** `a_sort_waits_while_a_great_many_earlier_timers_fire_a_share_in_each_step` and `timers_that_are_due_between_two_sorted_records_fire_a_share_in_each_step`, with crashes, stops and rescales.
Also `records_that_come_after_a_great_many_timers_keep_their_order_beside_another_branch`.

**Cost.** The timers that are due are counted before they fire. While the sort waits, so do its other branches, and the task steps without pause,
even if it is a lookup that keeps the timers from firing. Held records are encoded anew in each step and sent with each cut, and the status counts the wait as a lookup's. Not measured.

**Checked.** An independent review read the horizon for a livelock (timers at one instant, chained stages, a lookup between) and for a replay that would find
another one. It found neither, and ran no case of its own. That was before stages held records. A second review ran real processes whose four keys each fired three million timers between sorted
records, through a kill, a restart of every process, and a stop with a rescale. Every count was right. It did not try changed code.

A later reading found no small fix for the rest. To let the sort release less, it must know beforehand which record sets the timers. To stop firing part way breaks [operators-17](operators-17-timers-miss-gaps.md)'s order,
unless the later records are held. To hold them only behind stages that do not branch would pass the test, but a `map` may give a type whose fields serde skips, and those would be lost at a takeover.
