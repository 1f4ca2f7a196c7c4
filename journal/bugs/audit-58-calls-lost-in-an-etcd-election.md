# audit-58: a takeover waited out a timeout after etcd had elected a leader

**Showed.** Output waited 2.8 s when a host died as etcd's leader was paused. In 14 repeats the election took 1.0 to 2.5 s, with a median of 1.4.
The eviction was stored up to 1.5 s after it, with a median of 1.1, and in 12 of them between 2.4 and 2.7 s after the fault. The worst wait was over 2.6 s in 13.

**Cause.** A follower passes a write on to its leader, and never hears of it again if that is silent. Tarn [asked each member once](edges-17-silent-etcd-member.md), and then waited until all three tries had timed out, after 2.4 s.
A read that the followers refused waited for the silent member too.

**Fix.** While some member has not answered its first try, the turns go round again, 100 ms apart. A swap is repeated even at a member that has yet to answer, and any other call only at one that has failed.

**Test.** `a_call_that_is_lost_in_an_election_is_made_again_while_the_old_leader_is_still_silent`, in `tarn-connectors/tests/etcd.rs`, which failed without the fix.
The 14 faults ran again, on a crowded machine, and before the mistake below was mended. The eviction followed the election by 0.2 s at most, and the median of the worst waits fell from 3.0 to 1.8 s.
Three were still over 2 s: 2.3, 2.5 and 3.9 s, after elections of 1.8, 1.3 and 3.3 s. An earlier try, at a load of over 500, had waits of 2.2 to 5.0 s, and stalled after three faults. Its logs were not kept.

**A mistake on the way.** A slow member gets the swap twice, and its "no" to one try could overtake its "yes" to the other. An older test then failed in 3 of 22 runs.
The call then waited for that member's other answers, which caused [audit-62](audit-62-stale-bid-waits-out-an-election.md). Now the "no" itself confirms the swap, as below
(`a_swap_that_a_slow_member_is_sent_twice_is_still_confirmed`).

**A lost "yes".** A swap that was made just as the leader fell silent got only a "no" to its next try, and waited out its first tries, 2.4 s. A "no" now brings the record with it, from the same
transaction. If another try is in doubt, and the record is at the next version with exactly this swap's bytes, the swap counts as made. The assignment is compared too, or must not have been
written with it, since a spare's bid and the leader's renewal can have the same progress. A read, which the coordinator made after the timeout, would have found that same record.
The tests are `a_swap_whose_yes_is_lost_is_confirmed_by_the_no_to_its_next_try` and `a_swap_that_is_in_doubt_is_not_confirmed_by_a_rivals_that_differs_in_any_way`.

**Cost.** An etcd of several members that takes over half a second gets a swap ten times a second, for two seconds at most. A "no" is as large as the record.

**Still open.** The election itself [can take over two seconds](../../docs/etcd.md), and a takeover must be stored before it begins (`a_host_that_fails_together_with_etcds_leader_costs_under_two_seconds`).
Tarn starts no etcd of its own. With the leader of three paused 20 times, a write took 1.02 to 1.87 s at etcd's defaults, and 0.51 to 0.93 s with the settings that its page now names.

**Checked.** Each of the two tests fails with the code from before its own mend. The whole suite passed 24 times, three at once on two cores. By reading, every try compares the same version, so one at most
is applied, and a "no" is given to the caller only when no other try can have won. `the_tries_of_a_swap_are_bounded_and_change_nothing_if_they_come_after_a_newer_one` delivers every try late.
What the repeats do to a real etcd with a slow disk was not measured.

**Checked again,** for the lost "yes", by reading every caller. Two processes can make the same change, and both be told that they made it, but none takes a "yes" to mean that it alone did.
A coordinator turns it into the record, just as a read would give it, and leads only if that names it; its timers start from any answer of the store. The check of former sinks, a source's
starting offsets and the recovery of a record need only that those bytes are stored, and at worst log a line twice. Claims are not kept in etcd, and notices are not swapped.

**Checked a third time,** by reading, with audit-62's fix: a "no" confirms a swap only at the very next version, and a renewal cannot pass for a bid, nor a bid for a renewal.
