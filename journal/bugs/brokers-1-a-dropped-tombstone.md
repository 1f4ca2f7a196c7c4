# brokers-1: a table kept a key whose tombstone Kafka had dropped

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** A card was deleted during a stop that outlasted `delete.retention.ms`. Payments were joined with it for good.

**Cause.** A reader passed any gap in the offsets.

**Fix.** The position of a source that is loaded first says when it was last at the partition's end. Once that is longer ago than tombstones are kept, a gap fails the job (`tarn-connectors/src/changelog.rs`). A job at a stopping point is refused before it goes on, and told how to load the table again. Positions of earlier formats go by their task's clock.

**Turned down.** The failure alone, which was built first. A failed job cannot discard state, so its only way on led through joins with the stale table. Loading the table again by itself is better than a refusal, and [came later](../reloading-tables.md).

**Cost.** A long stop is refused even if the gap held only updates, since nothing tells. A first load is allowed a minute more than the retention, or a topic that keeps tombstones for 100 ms could never be loaded. A tombstone that is dropped within that minute is still missed.

**Test.** `tarn-connectors/src/changelog/tests.rs` runs 2,000 seeds against a model of a compacted log. `python/tests/test_tombstones.py` has real brokers.
