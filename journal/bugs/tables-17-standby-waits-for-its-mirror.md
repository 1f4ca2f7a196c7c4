# tables-17: a new standby did not join while broadcast state kept changing

**Showed.** In the review of [tables-8](tables-8-large-broadcast-state.md), whose fix caused it. With 20,000 entries that took 0.1 ms each to decode, and a changelog that kept the
workers busy, a job was unprotected for 51 s after a kill. A second failure in that time would have been a rollback.

**Cause.** A standby joined only once its mirror had caught up between two cuts, and nothing says that it ever does.

**Fix.** It waits 20 s at most for its mirror, from when its rows have caught up. The same run was then protected after 24 s.

**Test.** `a_standby_whose_mirror_cannot_keep_up_joins_all_the_same`, which fails without the fix.

**Cost.** A takeover by such a standby, or a handover to it, waits for what its mirror has yet to decode.

**Checked.** By an independent reading: a primary takes a mirror only once it has followed every applied change and has as many rows as the cut says, so joining early cannot give a wrong answer.
