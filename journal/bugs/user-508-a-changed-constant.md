# user-508: an upgrade was accepted though a feature's constant or slice had changed

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** `Decimal("100.00")` became `Decimal("500.00")`, or `card[:6]` became `card[6:]`. The upgrade was accepted, and answers mixed both meanings.

**Cause.** The checksum of a Python feature's code spelt out only an `int` or a `float`, and listed a node's children without their roles.

**Fix.** The plan has a second checksum, which names each role and spells out any immutable constant by its source. The first is unchanged, since new words in it would refuse every stored job.

**Test.** [`test_feature_checksums.py`](../../python/tests/test_feature_checksums.py).

**Cost.** A plan of stored format 28 lacks the second checksum, so the one upgrade from such a plan is checked as before. A list, a set or a dictionary is still not seen.
