# Bugs that have no page under their own id

| id | what it is | state |
| --- | --- | --- |
| console-2 | Numeric keys were shown as other numbers | [Fixed](console-1-figures-that-were-wrong.md) |
| formats-15, formats-18 | A registry's 404 held a partition up | [Fixed](formats-14-registry-stalls.md) |
| known-128-gap, known-128-import | `reorder` waited for good after a large gap, or an import | [Fixed](known-128-reorder-waits-for-good.md) |
| known-119, known-121 | Other users could call the job, and checkpoints gave away the key of `os.urandom` | Dealt with as guards-3 to guards-6 |
| known-114 | An upgrade moves keys to an output's added partitions | No bug: any producer would move them |
| known-118, known-123 | A cloned machine is taken for the job; an idle job fails after an outage and retention | Held to be refuted, and not run again |
| known-122 | While most workers hear no leader, two coordinators trade the lead, and the job never rolls back | Open |
| known-125 | A zone that is cut off but reaches the leader can stall the job | Mended in the simulator, and never tried with real processes |
| known-130 | Four stalls that were found by reading the code | Open |
| known-131 | In two tests a job did not start in time | Open |
| known-132 | The two seconds were missed at scale and under load | Open |
| known-133 | Sound workers are evicted, so one real failure can roll the job back | Open |
| known-134 | Cutting the leader's host from Kafka cost 2.0 to 2.3 s | Open |

No test is marked with an open one's id.
