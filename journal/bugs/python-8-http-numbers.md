# python-8: `tarn.Http` and dead letters changed numbers

**Showed.** 190 of 1,000 floats in an answer changed in their last digit, and long decimals and integers were rounded.

**Cause.** Both went through a `serde_json::Value`.

**Fix.** An answer is logged as its text. A letter's record keeps the text of its numbers, in Rust jobs too, and its fields are
still sorted.

**Test.** `test_an_http_answers_numbers_are_not_rounded`, `test_a_dead_letter_has_its_records_numbers_as_they_were`, and a unit
test in `tarn/src/dead_letter/mod.rs`.
