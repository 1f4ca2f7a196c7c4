# protocol-16: a replay from the very start misses the simulator's deadline

**Open.** Seeds 40039357 and 40175343 end with "the output lacks" under `--local`. By earlier traces, a rollback to the very start takes 12 and 31 s to replay, and the sinks are still committing at the deadline.

**Nothing is lost.** In a throwaway build with a deadline of 1,600 silences in place of 400, both pass every check. The deadline stays as it was.

**Test.** `known_issues::a_rollback_to_the_very_start_is_replayed_within_the_deadline` is expected to fail.
