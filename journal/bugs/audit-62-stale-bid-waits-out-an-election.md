# audit-62: a spare's bid waits for 2.4 s, though etcd has elected a leader after one

It missed P3. It was a part of [audit-58](audit-58-calls-lost-in-an-etcd-election.md) that was Tarn's own, and not the election's. Nothing was lost, and no output was wrong.

**Showed.** In the campaign's seed 34601, and then in seed 36900 with `--aimed elections --only "kill the leader"`. etcd's leader is paused, and the host of the job's leader is killed.
In 7 of 13 such faults etcd committed again after 0.9 to 1.5 s, but the spare led only after 2.42 to 2.65 s, and output waited 2.6 to 2.8 s. In the other six it led within 0.25 s of etcd's return.
The cores were crowded, but five of the seven times, and the one in 34601, are within 40 ms of each other and of the gateway's 2.4 s.

**Cause.** `Gateway::call` held back a member's "no" to a swap while that member had another try unanswered, in case its "yes" followed. The tries that a follower passed to the silent leader are never answered.
So the call ended only when its first tries timed out, after 2.4 s. The test shows that. That the seven bids were refused is inferred: the leader writes five times a second, so a spare's version is often stale,
and no "yes" can have been lost, since etcd's leader was paused before the kill.

**Fix.** A "no" ends the call. It brings the record with it, so a swap that another try has made is confirmed with no "yes". Otherwise, if any try is unanswered, the call ends in doubt,
as it did after the timeout, and the spare reads the record and bids again.

**Test.** `a_swap_that_is_refused_after_an_election_does_not_wait_for_the_tries_that_were_lost`, in `tarn-connectors/tests/etcd.rs`. Three tries of three must be refused in time, unless the test's thread has stalled. It fails at once if every try waits, and if only the second does.

**Cost.** A swap that was made, and followed by another before its "no" was given, ends in doubt though its "yes" may be on the way. The caller then reads the record.

**Run again,** with seeds 36900 and 36901, at a load of 220 to 400 on 32 cores. In all 8 faults the spare led after 1.1 to 1.6 s, and no record was lost or wrong.
Output still waited 1.6 to 3.8 s. Where the rest of that time went was not traced; it also waited 1.1 to 2.7 s as each fault ended.

**Checked.** By an independent reading of the gateway and its callers: a plain "no" is given only if no other try is open or in doubt, and after an error a coordinator reads the record.
