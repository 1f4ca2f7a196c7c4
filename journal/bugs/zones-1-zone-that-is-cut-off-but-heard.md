# zones-1: a zone is cut off, but the leader still hears it

**Showed.** In the simulator, the links between two zones' workers were cut, while all of them still reached the coordinators. In 72 runs with 4 to 9 workers, output mostly stood still for
four seconds for each host of a zone. Six runs rolled back, and four of those had no output in the whole 90 s. No answer was wrong.

**Cause.** Placement counts a zone as one failure, but the detector counted hosts. With more suspects than `tolerate`, it evicts one host every four seconds: the one with most broken links.
Where each worker has few peers, such hosts are on both sides of the cut. Both sides then have last copies, so neither can go.

**Fix.** The zone is one suspect if its broken links would cost more hosts than `tolerate`, and at least half as many as it has, and if every task has a copy elsewhere.
That cost is the number of broken links of which no two share a host. Counting the hosts that complain was rejected: two sick hosts in one zone make every host of the other complain.

| the same 72 runs | rollbacks | longest stall |
| --- | --- | --- |
| one host at a time | 6 | 4.2 to over 90 s |
| the zone as one suspect | 0 | 4.2 to 4.6 s, and once 7.8 s |

**Tests.** `a_cut_between_zones_that_the_leader_still_hears_costs_one_of_them_and_no_rollback` has four of the seeds that rolled back. `two_hosts_that_are_cut_from_another_zone_do_not_take_a_zone_with_them` guards the other side.

**Second fix.** The ration still counted hosts, so the zone went after four seconds. And a store that a whole zone could not reach was taken to be away for all, so nobody went.
Both now count the zone as one host, if every task has a copy elsewhere. A zone is left out of the median, since it may be half of the job, and goes only at [the top price](../false-evictions.md).
In the simulator either cut costs under two seconds, and one of 0.9 s costs no eviction. The last three tests of `scenarios/zones.rs` show that. Neither cut was tried with real processes.

**Also seen.** A zone that could send but received nothing went one host at a time, and not at all in 50 s if it had most of the workers. Under TCP such a zone should soon fall silent, which costs half a second. That was not tried with real processes.
