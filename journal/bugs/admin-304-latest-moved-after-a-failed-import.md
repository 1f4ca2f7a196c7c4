# admin-304: `--start-at latest` skipped input that came after a failed import

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** A migration failed, input was confirmed, and the mended job never read that.

**Cause.** The import was made again, and looked up `latest` again.

**Fix.** It keeps the offsets that the failed import had found for `latest`.

**Cost and limits.** An optional field in the plan.

**Test.** `test_latest_stays_where_it_was_when_a_failed_import_is_made_again`.
