# upgrades-705: a time without seconds can no longer be cast

**Found by** a comparison of casts on real processes with DuckDB's and with those of f3504233, at 28064712. It was in no release.

**Showed.** `TRY_CAST` of `2024-01-01 12:00`, `2024-01-01T12:00` or `2024-01-01T12:00Z` to `TIMESTAMP` or `DATE` gives null. DuckDB and f3504233 give the time. A `CAST` of such a constant now refuses a file that ran before. The changelog says that only spellings which DuckDB refuses have gone.

**Cause.** The pattern `TIME` in `crates/tarn-sql/src/expression/texts.rs` demands seconds.

**Fix.** Make the seconds optional.

**Test.** `test_a_time_without_seconds_can_be_cast` in `python/tests/test_known_issues_edits_and_values.py`.
