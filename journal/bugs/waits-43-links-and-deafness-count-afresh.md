# waits-43: new leaders put off the last resort for a broken link or a deaf worker

**Fixed:** coordinators [no longer trade the lead](../one-rule.md#the-leader) for workers that hear none of them. Some leader must still last for four seconds, on purpose. The rest of this page is from before that.

It was what was left of [waits-25](waits-25-last-resort-counts-afresh.md), and missed P3, by which a job rolls back when its standbys cannot help. Nothing was lost, and no output was wrong.

**Showed.** In the simulator. A worker with a task's only copy loses its peers, or hears no coordinator, and the leader is restarted every ten seconds. After 100 s the job had not rolled back.

**Cause.** A worker kept a tally only for brokers and stores. The 60 silences of a broken link were counted by each coordinator from its own start, and those of deafness by each leader from its election.

**Fix.** A deaf worker can be told nothing, and by itself would count an outage of all the coordinators against itself. So the others keep the tally. While such a suspicion waits for the last resort,
the leader tells every worker that this *trouble* still stands. Each adds up the time, a silence at most for each word, and repeats the sum to whoever leads. A leader gives the last copy up once most tallies have
reached 88 silences. Its own count stays, and under a steady leader ends first. Five rules protect a sound worker:

- A tally is no evidence. The leader must have had the same trouble itself, since two silences after its election at the latest.
- It still waits four silences more, as it would for a silent worker.
- The trouble's end ends the tallies, and is told at once. In a first form it waited for the next word, and a worker that was slow to hear each new leader was given up.
- A leader that is in touch with fewer than half of the members says nothing, and acts on no tally.
- A worker that is told nothing for 20 silences forgets its tallies. So after an outage of the coordinators or the network, the half minute starts again.

**Test.** The simulator's `troubles.rs`. Two scenarios fail without the fix: a broken link or deafness under leaders that last 6 to 20 s, and a hung worker that its peers wait for. Five others forbid a rollback,
one of them after six kinds of outage. Each of the last four rules was switched off in turn, and some scenario failed.
With real processes, once each: a stage held a last copy's event loop up, and the leader was killed every 12 s. The job rolled back after 53 s. Without the fix it had not after 58 s. 8,000 fresh seeds passed.

**Cost.** Two messages have a new variant at their end, `Order::Troubles` and `FromWorker::Tallies`. Nothing that is stored has changed, so `wire::VERSION` stays. As for waits-25, neither is sent unless both ends have the same
binary and arguments, which has a unit test at each end. They pass twice in a silence between the leader and each worker, and only about a last copy that is under suspicion.
A fault that ends and returns within 20 silences, while no leader is there to see it, counts as one.

**Limits,** which are open. While most members hear no leader, no tally is kept. Two coordinators then take the lead from each other by themselves, about 160 times in 100 s, so the job does not roll back.
`last_copies_are_given_up_though_most_workers_hear_no_coordinator`, in the simulator's `known_issues.rs`, shows that and is expected to fail. To count that time would cost sound workers a rollback after an outage
of the network, which `no_tally_is_kept_while_most_workers_are_deaf` forbids. Also, some leader must last for about four seconds, or longer if a suspicion has an allowance. And by reading, in a rollout with
`--same-logic-as` a leader has the tallies only of workers of its own build, for a store too.

**Checked** in the simulator, which found three faults. Each is mended, and has a scenario that failed before:

- One worker that had missed a trouble's end kept its old tally, and the next leader rolled back at a relapse. Now most of those that report a tally must agree.
- The time for which a suspect was not heard at all counted against it. Now 20 silences of that end the trouble.
- Every worker was told of every deaf last copy, so traffic could grow with the square of the workers. Now a leader begins no count while it has four.

The first rule has a scenario too, which fails without it. In 600 random runs of faults that flap, among leaders that die, stall or are cut off, 49 rolled back with and without tallies, and three only with them.
By their times, two of those were a coordinator's own count, and one a fault that had twice ended and returned unseen. With real processes, a job that the previous build had stopped, or cancelled, resumed with exact output.
That an older process is sent neither message was checked by reading. Of 3,000 fresh seeds of each of the four kinds, only drill 917002891 failed, by a false alarm. Its trace is the same without this fix, and the drill was at fault: [wide-45](wide-45-drill-stalls-too-soon.md).

**Those mends were checked** in turn. One stale tally at a relapse just before an election cost no rollback, but four last copies that lost their peers and then the ticks filled the four counts with links, and were not given up in 100 s. Now each kind has four, and `last_copies_that_lose_their_peers_and_then_the_ticks_are_given_up_however_many_links_are_counted` passes. A second reader found that the counts are still bounded, at eight, and that no rule for a rollback has changed.
