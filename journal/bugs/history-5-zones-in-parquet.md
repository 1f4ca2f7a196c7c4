# history-5: pandas' zoned times came as UTC

**Found by** the test of backfills from files at dd40b911.

**Showed.** A feature on the hour differed between training and serving.

**Cause.** The zone is only in the writer's Arrow schema, which was passed over.

**Fix.** Each such time gets its zone's offset, at any depth.

**Cost.** A zone that Tarn does not know is refused.

**Test.** The case "a zone" in `python/tests/test_backfill_files.py`.
