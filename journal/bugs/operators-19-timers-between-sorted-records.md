# operators-19: all the timers between two sorted records fired in one step

**Showed.** 100,000 timers fired in one step. The output of millions can outgrow memory or a frame.

**Cause.** Since [operators-17](operators-17-timers-miss-gaps.md), a stage fires all that is due before each sorted record, and it had to take its whole batch.

**The first two fixes** were partial. The sort counted the timers that later stages had, and released nothing beyond 65,536 of them. But it could not know of those that the step itself
would set. So the stage next to the sort also *held* the rest of its batch, in the memo. Holding in any stage was built, and taken out: a record that stays in its task may have fields that
serde skips, and on one of two branches held records would fall behind the other's ([operators-5](operators-5-order-of-branches.md)).

**Fix.** The stages from a sort to the last stage with timers run in *rounds* within a step (`task/rounds.rs`). The sort releases one instant in each, and only once the later stages' timers that are due before
it have fired. So a step can end between any two timers. Holding and counting are gone, and stored state is unchanged, since a stop waited for held records.

An earlier trial of rounds had four flaws, which reading found:

- It chose the instant before the sort had stored the step's records. An earlier one among those let two instants out together. The gate now chooses as it releases.
- A stage with timers could give records and fire its next timer in one round, though the next stage might set timers between the two. It now does one or the other.
- A `map_batch` after the last timers got batches of one instant. The stages there now run once, on all rounds together. For that each round's ranks are raised above the last's, also in a shuffle inside the rounds.
- Every stateful stage of a timed job caused rounds. Now only one that has a function for timers does.

A stage whose watermark a lookup on another branch holds back is no follower, or the sort would wait for the service. Order ends there anyway.

**Cost.** A sorted record with an instant of its own takes 1,130 to 1,140 ns through the sort, a stage with timers and a sink. With a stage without timers, and so without rounds, it takes 520 to 526 ns
(three runs in turn, on a crowded VM). The earlier trial had the same ratio. A sort cannot know beforehand which record will set timers, so it cannot release more at once.

**Test.** `timers_fire_a_share_in_each_step_and_in_order_wherever_their_stage_is`, `the_stages_after_the_last_with_timers_get_all_of_a_steps_records_together`,
`sorted_records_keep_their_order_across_a_shuffle_that_is_described_before_the_timers`, and the older tests of `sorted.rs`, unchanged.

**Limit.** Timers that a record sets for its own time or earlier fire before its peers of the same instant, but only the first 16,384 of them. The rest fire after those peers.
