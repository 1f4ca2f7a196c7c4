# record-301: a source that could take no step stayed idle

**Found by** the check of clients' requests at 3acd9cf2.

**Showed.** An idle partition had punctual records while its worker's disk was full. Between 83 and 285 of them were late.

**Cause.** Only a step takes idleness back, and the worker went on reporting the old watermark.

**Fix.** A source with `idle_after` does not count as idle from when anything keeps it from stepping until it has looked at its partitions again.

**Two more ways** to be kept from stepping were found by the same check at 52b77b7e. A source that waited for its turn behind slow stages had up to 360 late records (record-402), and so it was with one that stood still for a trade while etcd was away (record-403).
Now a standstill counts too, and so does a wait of 200 ms for a turn. If every missed turn counted, some source of a busy job would always lack one, and no window would close.

**Cost.** Windows wait meanwhile, even if the partition is still quiet.

**Tests** are in `python/tests/test_idleness.py` and `crates/tarn-runtime/src/worker/task/last_look.rs`.
