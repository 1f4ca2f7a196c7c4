# protocol-6: during a backlog, one failure stopped output for five seconds

**Fixed** by [one rule for stalls](../one-rule.md), and its test now passes. The rest of this page is from before that.

**Showed.** A worker that was cut off from its peers or from Kafka cost 0.8 s in a calm job, and 4.7 to 5.4 s if input had been piling up.

**Cause.** While any source was behind, every suspect got eight more silences, in case it was only overloaded.

**Fix.** It gets them only where overload explains the evidence. The suspect must have lost 30% of its time, to a processor or a disk, in some account
of the last ten seconds. Its accounts must also have stopped or come late, since an event loop that runs answers
pings and reads its ticks, and a broker's silence is counted only while the worker runs. Any other suspect in a backlog gets half a silence more. A starved worker, and a full disk, wait as before.

**Test.** `one_failure_during_a_backlog_costs_under_two_seconds` has six faults, in a warm job and a cold one.
`workers_that_a_backlog_holds_up_for_ever_longer_keep_their_places` and `a_backlog_excuses_only_what_it_can_explain` are the other side.
At first a lost broker or lost ticks were excused even if the loop ran. `so_does_one_in_a_worker_that_is_short_of_time_but_whose_event_loop_runs` then failed with 5,020 ms.
Its other side is `a_worker_that_a_backlog_holds_up_just_as_it_misses_the_ticks_keeps_its_place`.
The drill `cold_backlog` and one scenario held back a worker's packets for 2 to 4 s, which is a one-way cut, and forbade the eviction. They now hold up
the event loop of a worker that is short of time, for as long.

**Cost.** In a backlog, a worker that has had all the time it needs is evicted if its loop then stands still for 1.25 s. Any worker whose loop runs is evicted if a broker that answers
others is silent to it for 1.2 s. That last rule has run only in the simulator for a worker that is short of time.

**Still open.** Where cores or disks are short, a worker that hangs during a backlog still costs five seconds, as `a_hang_of_a_worker_that_a_backlog_has_left_short_of_time_costs_under_two_seconds` shows.

**Why no evidence can close it.** Take two runs that are the same until a read has waited for 3.8 s. In one the disk then answers, and in the other it never does. To resume within two seconds,
the leader must evict in the second run at about 1.5 s. All that any thread, the kernel or a peer can know by then is the same in the first, so it evicts there too, which
`workers_that_a_backlog_holds_up_for_ever_longer_keep_their_places` forbids. The watchdog could report what it sees, and by reading, it would not help:

| the event loop is | it may be hung by | or only late from |
| --- | --- | --- |
| waiting for a disk, or for a thread that reads one | a disk that has died | a disk with a long queue |
| runnable, and not run | a core that it will not get again | a crowded or throttled core |
| running, or asleep, in one call of a stage | a loop or a deadlock | a slow record, or a lock whose holder is short of time |

Only the last row could be told from the shortage, by the thread's processor time and the stage's marker. But there a takeover seldom helps, since the standby is given the same record.
A process that is silent as a whole gets no such allowance, and nor does a loop that runs. So what is left is a choice between the two seconds and evicting
workers that are only overloaded, which adds to the load of the rest. Nothing was changed.

**Checked.** `overload` and a short `calm` passed with no takeover, and `slow-disk` and 1,500 fresh drills passed. A first run of `overload` and `slow-disk` together, on four cores
that were also compiling, had takeovers in both: `slow-disk` did not catch up and failed, and `overload` was stopped. That was not compared with the code before the fix.

**Checked again,** after the second fix, at a load of 140 to 290 on 32 cores. `kafka-away`, `overload` and 1,000 fresh drills passed, and so does `workers_that_are_short_of_time_keep_their_places_while_the_brokers_are_slow`.
`overload` had one takeover that it had not asked for. Its logs were not kept, so whether this rule caused it is not known. A second run, ended after 200 s, had none. `slow-disk` was not run.

**The argument was checked** by reading. It holds for a worker that has already stalled for seconds, so the issue cannot be closed. It does not show that it cannot be narrowed: the worker in the
open test has stalled only for 0.3 s, and those in the other for 0.4, 1.2 and 2.5 s in turn. An allowance that grew with a worker's longest recent stall might pass both.

**That was tried, and taken out.** In place of the eight silences, a suspect got a multiple of the longest gap between its accounts in the last ten seconds, from half a silence up to eight. In the simulator:

| allowance | the open test's hang costs | stalls that grow from 0.4 to 3.8 s | a stall of 0.3 s, and then a longer one |
| --- | --- | --- | --- |
| 1.5 times the gap | 1,740 ms | no eviction | evicted in one of 2 s |
| twice | 1,980 ms | no eviction | evicted in one of 2 s |
| three times | 2,420 ms | no eviction | evicted in one of 2.5 s |
| eight silences, as shipped | about five seconds | no eviction | kept through one of 3.8 s |

The last column is `so_does_one_whose_first_long_stall_comes_with_little_warning`, which is the open test with a stall that ends. Each multiple also failed
`a_worker_that_a_backlog_holds_up_just_as_it_misses_the_ticks_keeps_its_place`. So it only trades the two seconds against evicting sound workers.
