# Draining a worker

**The problem.** A restart that is a takeover leaves tasks without a standby until new ones have copied their state. A
second failure in that time is a rollback.

**The choice.** Balancing already moved a copy by making one more first, so a drain is only another reason to plan those
moves. The wish to leave is kept by the worker and repeated in its reports, so it outlives any leader, and `tarn drain`
and SIGTERM are the same request. The price is a host to spare. Putting the extra copy on the leaving worker's own host
would have avoided that, but "no two copies share a host" is what every count of standbys relies on.

A leader that gets SIGTERM just exits. Its connections close, and the workers tell the spares; in two restarts a spare
led 31 ms and 23 ms later, so nothing more was built.

**Requests are repeated, not held open.** Each sets something going and says how far it has come. So a command needs no
state on the leader, and outlasts it.

**Measured** with `rolling-restart`, on five cores of a shared 32-core Xeon VM whose load average was about 100. Of nine
handovers in one run, eight took 22 to 53 ms and one 114 ms.

| payments a second | worst wait in each run, over six restarts |
| --- | --- |
| 2,000 | 175 ms |
| 5,000 | 252 ms |
| 20,000 | 735, 343 and 371 ms |
| 20,000, with no restarts | 199 ms |

The aim is 500 ms. The cause of the one miss was not found; the machine's load is the likely one.
