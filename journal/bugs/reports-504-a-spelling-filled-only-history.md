# reports-504: `cardCountry` filled `card_country` only in a backfill

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** The live job had a null, in SQL and in Python. So it was for `Überweisung` and `überweisung` (sql-522).

**Cause.** Each reader had its own rule for names.

**Fix.** All three ask `format/row/names.rs`. A live Rust job does so through `format/json.rs`, which wraps serde's deserializer. See [one reader](../one-reader.md).

**Test.** `test_one_reader.py`, and for Rust 5,000 random messages in `format/json.rs`.
