# A write from before a shared disk stopped got a sound worker evicted

**Showed.** When the one rule came, the scenario of a shared disk was changed: the other workers found the disk stopped after 250 ms, and no longer after a second.
But a real worker tries its disk that often only once it has heard that the job is late. With the real probe's rule in the simulator, a delay of 380 ms evicted the worker that the disk held up.

**Cause.** A quick write counted for a whole `silence` after its end, and a write that had just begun counted as quick. A wait for the disk costs a takeover in about 390 ms, which is sooner.
The simulator did not show it, because its workers wrote all the time.

**Fix.** A write counts for three fifths of a `silence`, a little longer than the time between hurried writes. After that, the next counts only once it has ended or is slow.
The runtime and the simulator both call `DiskWait::new`.

**Test.** `writes_from_before_a_shared_disk_stopped_get_nobody_replaced` has the earlier delay of a second, and shorter ones. It failed without the fix.
