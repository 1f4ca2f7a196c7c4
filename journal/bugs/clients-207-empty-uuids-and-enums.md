# clients-207: an empty cell was refused for an optional UUID, or an enum with a default

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** `""` for `UUID | None` was refused, which dd40b911 took. So was an empty cell for an enum with a default.

**Cause.** Both were read as text, for which empty is a value.

**Fix.** Types that are parsed from text, and cannot be empty, take an empty cell for a null. They and numbers take `NULL` or `\N` for one too, unless that is an enum's member. A named tuple's default is filled in.

**Cost and limits.** In an `array_like` struct, a default from a factory of the user's is not filled in before a field that has a value.

**Test.** `an_empty_cell_gives_way_to_the_default_of_a_type_that_is_parsed_from_text`, and cases in `test_backfill_exports.py`.
