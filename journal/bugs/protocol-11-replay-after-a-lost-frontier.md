# protocol-11: a replay passes its limit on output if the frontier was lost with the leader

**Showed.** In one seed, a source's replay held 1,246 bytes of output under a limit of 800. The cluster had split, and the leader, the source and its consumers were all replaced.

**Cause.** A replay goes on once its consumers have caught up, because it then holds no more than it did when the step was live. That assumes that the consumers acknowledge as much as before.
But they acknowledge only what final steps have consumed. A successor that had missed the last ticks knew a lower frontier than its predecessor, and the new leader knew none.

The seed ran under local finality. The test runs under global finality, and shows the same.

**Still open.** The excess is at most the frames that were consumed during the ticks which the successor missed, and it ends with the next frontier. No output is wrong.
The replay cannot wait for that frontier, which waits for the replay. To close it, acknowledgements and steps would have to carry the frontier, so that a standby knows what its primary had relied on.

**Test.** `a_replay_keeps_to_its_limit_though_the_frontier_was_lost_with_the_leader` is expected to fail.
