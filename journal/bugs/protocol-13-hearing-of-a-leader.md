# protocol-13: coordinators took turns to lead for the sake of deaf workers

**Found by** `troubles::workers_keep_only_a_few_tallies_however_many_last_copies_are_deaf`, when two changes met that had each passed it. Eleven last copies of 24 heard no coordinator, and the job never rolled back. The epoch rose more than once a second, and no tally was ever kept.

**Cause.** A spare bids once more than `tolerate` hosts miss the leader, unless they did not hear that spare lead either, and have heard no leader since. A deaf worker now gets each new record from a peer, and took a record with a new leader for a sign of that leader. So each election made the last leader forget that the worker could not hear it, and bid again.

**Fix.** A record from a peer does not count as hearing the leader.

**Wrong guess.** That the price of evictions had a part in it.
