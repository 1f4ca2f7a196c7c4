# clients-207: an empty cell was refused for an optional UUID, or an enum with a default

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** `""` for `UUID | None` was refused, which dd40b911 took. So was an empty cell for an enum with a default.

**Cause.** Both were read as text, for which empty is a value.

**Fix.** Types that are parsed from text, and cannot be empty, take an empty cell for a null. So does a number take `NULL` or `\N`.

**Cost and limits.** Python still refuses an empty cell for a named tuple's default before a field that has a value, and `NULL` for a UUID or a `time` without `--null`.

**Test.** `an_empty_cell_gives_way_to_the_default_of_a_type_that_is_parsed_from_text`, and cases in `test_backfill_exports.py`.
