# user-511: a feature that was removed and added again did not start empty

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** A sum in cents was removed, and added again in euros. A card that had been quiet meanwhile got 10,050 for 50.

**Cause.** A key's old cells go only when it next has a record, and they are matched by name.

**Fix.** Each task notes when each feature was added. A key that was last seen before then drops its cells of that name. An import ends those notes, since its keys may have been seen at any time. The feature's checksum is unchanged, since a new one would empty every stored feature.

**Test.** [`test_filling_histories.py`](../../python/tests/test_filling_histories.py).

**Cost.** One entry in the stage's meta for each feature that an upgrade has added. Until such a key has a record, `tarn state` and a savepoint still show its old cells.
