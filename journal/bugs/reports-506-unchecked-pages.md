# reports-506: the checksums of Parquet's pages were ignored

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** A flipped bit turned 25,794,247 cents into 25,810,631, in a backfill and in imported state.

**Cause.** The library checks them only with its feature `crc`.

**Fix.** That feature is on.

**Test.** `test_a_file_that_would_be_misread_is_refused` in `test_parquet_files.py`.
