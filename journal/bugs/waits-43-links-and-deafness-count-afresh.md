# waits-43: new leaders put off the last resort for a broken link or a deaf worker

**Open.** It is what is left of [waits-25](waits-25-last-resort-counts-afresh.md). It misses P3, by which a job rolls back when its standbys cannot help. Nothing is lost, and no output is wrong.

**Showed.** In the simulator. A worker with a task's only copy loses its peers, or hears no coordinator, and the leader is restarted every ten seconds. After 100 s the job has not rolled back.

**Cause.** The worker keeps a tally only for brokers and stores. The 60 silences of a broken link are counted by each coordinator from its own start, and those of deafness by each leader from its election.
By reading, the same holds for a store while the worker and the leader differ under `--same-logic-as`, since no tally passes between those.

**A fix** has not been tried. The worker could keep a tally of both. But a deaf one cannot be told that it is alone, and so would count an outage of all the coordinators against itself.

**Test.** `a_last_copy_that_has_lost_its_peers_or_the_ticks_is_given_up_though_no_coordinator_lives_for_long`, in the simulator's `known_issues.rs`, which is expected to fail.
