# clients-223: `--import` made a number of the text `4000`

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A Python field of `str | int`, or even of `Literal["5411", "5812"]`, got an integer.

**Cause.** Such a field's column is JSON, and a user's bare digits are JSON too.

**Fix.** A choice among texts and numbers goes by the rule for Rust's `Id`. Bare text is text, an integer column has numbers, and bare digits are refused.

**Cost and limits.** Digits must be given through `to_json`. A field of `Any`, or of a wider union, is still JSON text.

**Test.** `test_an_import_does_not_take_text_for_a_number`, in `python/tests/test_backfill_exports.py`.
