# Two runs of one share of an import

**Showed.** By reading. Two runs of one share write the same objects. If their files differed, the job could start with some tasks from each.

| option | outcome |
| --- | --- |
| Give each run its own names | All shares write one checkpoint, whose names follow from its tick |
| Have a run fail at its end if another has begun | A run that is killed after it has replaced a task says nothing |
| **A lease in the control store** | Chosen. The second run is refused before it writes. After a run has died, the next waits ten seconds |

A run that is frozen for longer than the lease is [kept from replacing anything](known-113-a-frozen-share-wrote-late.md).

**Tests** are in `crates/tarn-runtime/src/admission/import/lease.rs`.
