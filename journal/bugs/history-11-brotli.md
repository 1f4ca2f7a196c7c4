# history-11: a Parquet file in Brotli was called damaged

**Found by** the test of backfills from files at dd40b911.

**Showed.** A sound file was refused.

**Cause.** The codec was not compiled in.

**Fix.** It is. LZO, the only other that is missing, is refused by name.

**Cost.** Four more crates in the command.

**Test.** The case "brotli" in `python/tests/test_backfill_files.py`.
