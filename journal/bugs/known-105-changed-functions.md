# An upgrade kept a feature's sums though its function had changed

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** In Python, `a - b` became `b - a`. In Rust, a sum took another field (known-105-rust). Both went on from the old sums.

**Cause.** Python's words for a function are a sorted set, and Rust's closures have none.

**Fix.** In Python the plan also has a checksum of the function's syntax tree, and of the job's own functions that it names. The words are unchanged, so stored histories still fit. In Rust, a higher version is refused unless each feature that has a function has a `meaning`, or the stage says `unchanged_in` that version.

**Not chosen.** Requiring a `meaning` in Rust, which would change every stored checksum. Trying closures on made-up records, which misses thresholds and changes with the record's type.

**Cost.** A Rust job without meanings confirms its features in each version. Plans of earlier releases have no checksum, so the first upgrade from one compares only the words.

**Test.** `test_an_upgrade_is_refused_if_only_the_order_of_a_functions_words_or_a_function_that_it_calls_has_changed`, in `python/tests/test_features.py`, and `a_higher_version_must_vouch_for_functions_that_have_no_meaning`, in `crates/tarn/tests/jobs/features.rs`.
