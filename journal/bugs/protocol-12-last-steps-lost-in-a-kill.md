# protocol-12: a killed primary's last steps were dropped

**Showed.** In `neighbours-1`, at a load of 380, a task and its consumer were killed together at `tolerate` 1. The job rolled back for lost decisions, though all that a killed process has sent still arrives. No answer was wrong, and the sink played no part.

**Cause.** Reading the code found two ways in which the consumer could be left with the only copy of a decision. The logs cannot say which it was.

- A round took the coordinator's orders before it read its links. A standby that had been held up for the 40 ms from the kill to the eviction thus closed its link to the primary, with steps unread.
- A primary wrote its links in no useful order, and could be killed between the consumer's and the standby's.

**Fix.** Before a worker takes a takeover's record from a coordinator or the control store, it reads what the evicted workers have sent. To the protocol that is only an assignment that came a little later. And links with steps are written first.

**Test.** The fault case `neighbours-unread` pauses the standby across the kill. It rolled back without the fix, with the same cause. The order of writes has no test.

**Still possible.** Steps that a full socket had not taken die with their primary, and a record from a peer can overtake unread ones. Either matters only beyond `tolerate`, where a rollback is allowed.
