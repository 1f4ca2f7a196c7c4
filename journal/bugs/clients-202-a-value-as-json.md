# clients-202: a table's value in a column of its own gave every key the defaults

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A dump with `value` as JSON text, or as an object beside `timestamp_ms`, gave each key a record of defaults.

**Cause.** The row itself was read as the record, and had none of its fields.

**Fix.** That of [clients-201](clients-201-a-deletion-took-another-column.md). A row in which both `value` and the other columns could be the record is refused.

**Cost and limits.** None beyond that fix's.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_tables_value_may_be_json_in_a_cell`.
