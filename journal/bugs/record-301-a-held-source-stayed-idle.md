# record-301: a source that could take no step stayed idle

**Found by** the check of clients' requests at 3acd9cf2.

**Showed.** An idle partition had punctual records while its worker's disk was full. Between 83 and 285 of them were late.

**Cause.** Only a step takes idleness back, and the worker went on reporting the old watermark.

**Fix.** A source with `idle_after` does not count as idle from when anything keeps it from stepping until it has looked at its partitions again.

**Cost.** Windows wait meanwhile, even if the partition is still quiet.

**Test.** `python/tests/test_idleness.py`.
