# Draining a worker

**The problem.** A restart that is a takeover leaves tasks without a standby until new ones have copied their state. A
second failure in that time is a rollback.

**The choice.** Balancing already moved a copy by making one more first, so a drain is only another reason to plan those
moves. The wish to leave is kept by the worker and repeated in its reports, so it outlives any leader, and `tarn drain`
and SIGTERM are the same request. The price is a host to spare. Putting the extra copy on the leaving worker's own host
would have avoided that, but "no two copies share a host" is what every count of standbys relies on.

A leader that gets SIGTERM hands nothing over. Its connections close, the workers tell the spares, and one leads. At first
it exited at once. But a spare bids for nothing in its first `silence`, so when each coordinator was restarted as soon as the last
was ready, eight restarts in a row left the job without a leader for 500 to 691 ms. Now a coordinator goes on for one `silence`
after the signal, and nine such restarts took 7 to 25 ms.

**Requests are repeated, not held open.** Each sets something going and says how far it has come. So a command needs no
state on the leader, and outlasts it.

**Measured** with `tarn-bench faults rolling-restart --rate 20000`, on four cores of a shared 32-core Xeon VM whose load average
was 75 to 95. The aim is 500 ms. The risk service alone takes up to 200.

| the run's folder | worst wait in each run, over six restarts, in ms |
| --- | --- |
| in memory | 190, 163, 230 before that change; 194 after |
| on the disk, which others kept busy | 184, 225, 206 before; 387, 444, 418, 479 after, half an hour later |

In the run of 479 ms the stall began between two restarts, and neither restart of the leader passed 195 ms, so the disk is the
likely cause of the higher figures. An earlier run waited 735 ms, and its details were not kept. The leaderless half second would
explain it, since a loaded machine starts a spare late, but so would the disk.
