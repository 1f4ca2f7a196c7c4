# reports-513: a listed column was not decoded under another spelling

**Found by** a test with messages that were made by hand after Debezium's manual.

**Showed.** A decimal was read as its base64, since the list said `credit_limit` and the database `CreditLimit`.

**Cause.** The list ignored only case, while fields ignore punctuation too.

**Fix.** Both use `is_spelling_of`.

**Test.** `a_listed_column_is_read_by_the_rules_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** None.
