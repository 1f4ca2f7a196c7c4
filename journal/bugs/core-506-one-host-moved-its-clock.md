# core-506: one host's small jumps moved the clock that its stages read

**Found by** a test of the core under faults, with real processes and libfaketime, at f3504233.

**Showed.** One host of five started 0.8 s ahead, and jumped by 0.8 s more. Its stages read a time that was 1.5 s ahead, and after a takeover a key's clock went back by 1.45 s.

**Cause.** Each process followed its own machine through any change of up to a second, so such changes added up.

**Fix.** The leader hears each host's clock twice a second. It now tells each worker how far its machine is from the median host, and workers and the leader follow that host. Other coordinators only count on.
Following the leader's readings was weighed instead. They come one way, so every delay would have put a worker behind, even on a single machine.

**Test.** `a_process_follows_the_median_host_and_not_the_small_jumps_of_its_own`, and one in `clock/biases.rs`.

**Cost.** One small message a second for each worker. No process follows a correction while a host of the job has not voted.

**Still open.** A process that starts within a second of the job's time keeps its error, and loses it at 10 ms a second. So two hosts that are wrong in opposite directions can differ by over a second at first, and a task that moves between them then has its clock fall.
To hold it instead, a cut would have to say under which choice of time it was made, since the clock must still fall after [a restart](known-116-a-clock-that-was-ahead.md).
