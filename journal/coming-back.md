# A coordinator that returns, and a member of etcd that refuses

In both, a process that had just started believed the first thing that it learned.

## A coordinator that returns

With the only coordinator down for eight seconds, its successor evicted sound workers in 5 of 8 restarts on crowded cores, and 1 of 8 on quiet ones.
By then workers read the notice board only every two seconds, each at its own time. The successor counted their silence from when it read the record, and once half had called, its bid evicted the rest.

| option | verdict |
| --- | --- |
| Read the board more often | 600 workers would fill etcd just when a leader must write there ([why](a-thousand-workers.md)) |
| Call no unheard member silent until the coordinator's notice is 2.5 s old | It makes a real failure beside a restart cost 2.5 s. A job that was started again with other workers' names would also wait that long for nothing |
| **The same, but only if some member has come, and no worker has lost the one that is missing** | Chosen. Peers miss a dead or paused worker within a quarter of a second if they have anything to say to it. The time counts from the first heartbeat, which proves that the notice is up |

So only an idle job waits the 2.5 s for a worker that is really gone. `elections.rs` has both cases. With real processes on crowded cores, 24 restarts in a row now evicted nobody.

## A member of etcd that refuses

etcd 3.5.5 answers "permission denied" after it has loaded a snapshot. A new process always asked the first member first, took that for final, and exited with the code that says not to restart it.

A refusal now goes on to the other members. It is believed if every member that answers gives one, so a wrong right is still reported while a member is down. If one answers anything else, such as "no leader", the call is tried again later.

A trap: each member checks the rights as it applies a write. So a swap that the bad member has refused may have been made by the others, and the next member's "no" is then this swap's own work. Such a "no" is therefore
an error unless it shows the swap, as after a lost answer. A "no" that follows no refusal is as final as before. Compaction's two calls are not repeated, since a second mark would compact recent history.

## Calls on a dead connection, and idle ones

A call that got no answer in 200 ms went to the next member, but never again to the same one. With one member, or one address before several, a dead connection cost the whole two seconds.
To repeat every slow call would add to the load of an etcd that is slow. So a call is repeated only once its member has answered one that was sent later, which no queue explains.

The client kept every connection of its largest burst for 90 s. It now keeps four to each member, for 15 s.
