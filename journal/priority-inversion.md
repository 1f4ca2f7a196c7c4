# The event loop and threads of low priority

**The problem.** On crowded cores, sound workers were evicted with no fault ([evictions-501](bugs/evictions-501-the-loop-waited-for-a-lowered-thread.md)). A sampler showed their event loops waiting for locks.
A thread of niceness 19 has a seventieth of an ordinary thread's weight, and waited up to 9 s for a core. It kept its locks meanwhile.

| the loop waited for | longest at f3504233 |
| --- | --- |
| The kernel's lock on the address space, which lowered threads take as they start and end | 5.6 s |
| The list of local copies | 2.3 s |
| The pool's usages | 0.28 s |
| A store's queue | 0.25 s |
| Tokio's list of tasks | 0.06 s |

An earlier fix had mended one such lock. Reading the code for this one found over a dozen more, so the aim was a rule that can be checked, and not another patch.

## Options

| option | verdict |
| --- | --- |
| Give all threads one priority | No eviction, but the median wait under that crowd was 0.8 and 1.9 s. With a gap of five levels it was 0.6 and 0.9 s, and a loop still stood for 1.5 s |
| Locks that lend the waiter's priority | Linux does that only among real-time threads. Not built |
| A lowered thread raises its priority while it holds a lock | That needs a privilege which containers lack. Not built |
| Atomics or a published copy for each lock | Each would need its own argument, and some guard a change of several fields. It is used where a flag or a count is enough |
| Only pure computation on lowered threads | Right in principle, but writing a file passes several of those locks. It would have meant rewriting the store. Not built |
| **An ordinary thread takes the lock on the lowered one's behalf** | Chosen. It is a priority ceiling that needs no privilege, and each lock keeps its meaning |

## What was built

- `CeilingMutex` has no guard, only `with`. On a lowered thread the closure goes to one ordinary thread, the deputy. So no lowered thread can hold such a lock, whatever the code does.
- Every other lock of the worker, the coordinator and the crates of state is a checked `Mutex`. It notes where an event loop first took it, and where a lowered thread did, and logs both. That needs no crowd and no contention.
  The check is in every build, since the fault suite runs the release's programs. It costs a thread-local read and a load. Any fault case fails if the line is logged.
- Lowered threads never end, and are started by ordinary ones. `bulk` has sixteen from the start, where it could have 512.
- A loop hands work to a lowered pool through an ordinary thread, which waits for that pool's lock in its place.
- Logging takes no lock of the process.

The first run of the check found four locks that reading had missed: two of the lenders', the savepoints' pin in the leader, and the last announced assignment. After that, eight fault cases logged none.

The review asked that the loop never start a thread. It still starts ordinary ones, for reads, spills and merges. That is slow only while a lowered thread holds the address space, and a step would wait for the reader in any case.

## What it costs

- A lowered thread pays two switches of context for each shared lock, about three in a millisecond of paced work.
- Copying threads stay, with the allocator's pages that they have, where they ended after half a second. There are as many as copies ever ran at once.

## What is left

- Locks inside libraries are not checked. A lowered thread that wakes a task of an ordinary runtime holds that runtime's queue for a few instructions, and the allocator may map memory from any thread.
- The leader tidies on `bulk` through the same Kafka and etcd clients that its loop uses, and their locks are not checked.
- A killed worker keeps its sockets until its lowered threads have had a core to exit on.
