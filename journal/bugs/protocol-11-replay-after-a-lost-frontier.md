# protocol-11: a replay passed its limit on output if the frontier was lost with the leader

**Found by** the simulator.

**Showed.** In one seed, a source's replay held 1,246 bytes of output under a limit of 800. The cluster had split, and the leader, the source and its consumers were all replaced.

**Cause.** A replay goes on once its consumers have caught up, because it then holds no more than it did when the step was live. That assumes that the consumers acknowledge as much as before.
But they acknowledge only what final steps have consumed. A successor that had missed the last ticks knew a lower frontier than its predecessor, and the new leader knew none.

The seed ran under local finality. The test runs under global finality, and shows the same.

**Fix.** Every letter bears its sender's frontier. The acknowledgement that made room for a step tells the producer, the step tells whoever holds it, and the producer's successor tells the consumer's.
A new primary counts its final steps by that frontier until it hears one of its own epoch. Nothing else goes by it, so no sink commits on a peer's word.

**Cost.** One more tick in each packet between workers, and a new link version. The time was not measured.

**Test.** `a_replay_keeps_to_its_limit_though_the_frontier_was_lost_with_the_leader`, in the simulator's `memory.rs`. It was expected to fail, and passes unchanged.
