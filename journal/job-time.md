# Moving the job's time after a pause of the whole job

**Problem.** A job has one time, and each process counts on from it by its own uptime, so that a clock that jumps changes no timer.
When all of a job's virtual machines are paused together, as in a migration or on a laptop that sleeps, no uptime counts the pause.
Each process then sees only that its system clock has jumped, and ignores that. The job's time stayed behind until every process had
started afresh: timers fired late by the length of the pause, and stages read a wrong time. It was found by reading, in
[audit-3](bugs/audit-3-suspended-machine.md).

| option | why, or why not |
| --- | --- |
| Follow the system clock again | One wrong clock fires every timer of its tasks early. That is what the job's own time was made to end |
| Ask an operator to restart every process | What the guarantees said. Nobody is told that it is needed |
| Take the time from the brokers alone | A job on the embedded log has none, and one broker's clock is no better than one host's |
| **The leader keeps taking the vote that it takes at the start** | Chosen. It needs one number in a message that workers already send twice a second |

**The rule.** The time moves only forward. A majority of hosts must have been over a second ahead of it, and within five seconds of each
other, for ten seconds. A silent host counts against. With Kafka the brokers must be ahead too, and the time moves to the earlier of the two.
A pause cannot be told from every clock being set forward alike, so that now moves the time as well, unless the brokers disagree.

**Wrong guesses.**

- The first design had the other processes follow by `may_have_stood_still`. A host whose own clock has not been corrected has no such doubt, and would have
  stayed behind the rest of the job. So a moved time is a new choice that has stood for longer, which every process already yields to.
- It also took the brokers' time from the ledger's acknowledgements. An idle job writes nothing, and the client counts on from the last answer with a clock that the pause
  stopped too. So the leader asks, by a message that is no task's, and only once the hosts have agreed.

**If the clocks go back** after a move, [the job fails](bugs/known-116-a-clock-that-was-ahead.md).

**Cost.** The stored count of workers' deaths belongs to one choice of time, so a leader that dies just after a move forgets it.

**Tests.** `clock/lead.rs` for the vote, and the last four in `crates/tarn-cli/tests/cli/clocks.rs`, which set every process's clock. No test pauses a virtual machine.
