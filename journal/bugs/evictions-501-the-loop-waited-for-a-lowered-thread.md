# evictions-501: the event loop waited for a thread of low priority

**Found by** a run of Kestrel at f3504233, at 2,000 payments a second on six workers, beside four busy processes for each core.

**Showed.** With no fault, a sound worker was evicted after 65 to 125 s, in three runs of three: "its event loop stands still". That loop had stood for 5.6 s in `mmap`. With all threads at one priority, none was evicted.
It is also the likeliest cause of a failure of `clock-jumps` in CI, which had the same words.

**Cause.** Background threads have a niceness of 10 or 19. They lost their core while they held a lock that the event loop needed, such as the kernel's lock on the address space.

**Fix.** [The event loop shares no lock with a lowered thread](../priority-inversion.md). A worker also logs what its loop waits for once that has stood still for three quarters of a silence, and a fault case that fails prints those lines and the leader's evidence.

**Tests.** Every fault case fails if a process logs that such a lock is shared. `tarn-threads` tests that check, and that no lowered thread holds a `CeilingMutex`.
