# core-503 and 504: one sink decided what was settled

**Found by** the test of the core on a real cluster, at f3504233.

**Showed.** After the leader's host failed, a write waited for good. One frozen broker of six held up all output of a job with writes for 9.5 s.

**Cause.** Only the sink that had settled a tick reported it, and a new sink whose worker had heard of that tick saw nothing to do. Only the first sink of a vertex ever settled.

**Fix.** Every worker reports what it knows to be settled. [Other sinks settle](../writes-in-turn.md#any-sink-settles) when the first is slow.

**Cost.** While the first sink is stuck, each write waits half a silence or a few times that, and other sinks write more bookmarks.

**Tests.** `a_new_leader_learns_what_is_settled_from_any_worker` and `another_sink_settles_while_the_first_cannot_commit_and_only_then`, in the simulator.
