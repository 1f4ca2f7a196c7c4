# audit-60: a rollback waited a minute for a leader that alone could not reach the checkpoint store

It was what was left of [audit-52](audit-52-leader-without-checkpoint-store.md). It missed P21, by which a spare replaces such a leader after about 15 s. Nothing was lost, and no output was wrong.

**Showed.** In seed 31710, with audit-52's command. The leader that was cut from S3 was replaced in 14 s. Later, with the cut still there, every worker lost its disk, and that coordinator won the lead back.
It began the rollback, and logged "cannot back up the job's record" for 62.7 s, until a spare took over. Output waited 70.8 s. Both spares and all workers could reach S3.
In seed 34650 a leader that was cut from Kafka held a rollback up as long, though no time is promised for that.

**Cause.** Before it fences the sinks, a leader backs the record up in the checkpoint store (`chores::fence`). A spare looked at that store only while a checkpoint waited to be counted, and a rollback has none.
So only the limit on fencing helped, which is 120 silences.

**Fix.** One rule, for the checkpoint store, Kafka, the embedded log and PostgreSQL. When a rollback has had no target for ten silences, a spare looks for the job in each store, and asks the leader to do the same.
The leader answers once the stores have answered it, or it has fenced another sink, and the spare asks again ten silences later. If the stores have answered the spare, and twenty silences later the leader
has not, the spare bids, provided that it hears every member. One that cannot connect to the leader does not bid.

So a store that is away for all changes no leader before the limit on fencing does, and slow fencing changes none ([wide-4](wide-4-slow-fencing.md)). Stores that are slow for all might answer each leader last, so
a spare waits twice as long each time that it has won the lead so in one rollback.

A coordinator that lacks a store may still win an election, since any leader is better than none. It is then replaced again, in the same time.

**Test.** The simulator's fencing now begins with a call to the checkpoint store. The last six scenarios of `fencing.rs` have the leader alone cut from either store, its winning the lead back, an outage for all, slow sinks, and the doubling.
With real processes, S3 and etcd: `a_spare_ends_a_rollback_whose_leader_alone_cannot_reach_the_checkpoint_store`, in `leaders.rs`. It passed 20 times of 20 on crowded cores. Without the rule it fails, and so do three of the six. A leader that is cut from Kafka has been tried only in the simulator.

**Cost.** The spare's question is a new kind of connection, `Purpose::Comparison`. Nothing that is stored has changed, nor any other greeting, so `wire::VERSION` stays. By reading, a leader of an earlier build hangs up, and the spare does not bid.
In a long rollback, each spare and the leader look in each store once in ten silences.

The look only reads. A leader that reaches a store but not all of it, such as one broker of several, still has its 120 silences, and so has the leader of a job that has never started.

**Checked.** An independent review ran 150 random rollbacks in the simulator, in which only one coordinator of three had both stores, through pauses, outages for all and cuts between the coordinators. A replaced
leader's calls arrived late. Once those faults had ended, each rollback had its target within 21 s and one change of leader, and all output was committed once. wide-4's scenarios pass unchanged.
The two limits above break no promise: a time is promised only for a leader that cannot reach the checkpoint store, and a new job starts without that store.
The test with real processes allowed 115 silences, and now allows the 60 of the case that it replaced. So changed, it passed 20 times of 20 on crowded cores.
