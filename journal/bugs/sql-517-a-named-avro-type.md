# sql-517: a table refused an Avro schema that used a named type twice

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** It also refused a plain `long` for a time, and an unknown logical type.

**Cause.** SQL read the schema's JSON by itself.

**Fix.** It asks the parsed schema. With `timestamp_unit`, a `long` is a count in both directions.

**Test.** `test_an_avro_schema_may_name_its_types` in `test_sql_values.py`.
