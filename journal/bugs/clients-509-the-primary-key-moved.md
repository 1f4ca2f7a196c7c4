# clients-509: a table mixed its old keys with its new ones

**Found by** a test with the real connector and PostgreSQL.

**Showed.** After the primary key had moved to another column, rows stood under the wrong keys.

**Cause.** A key's only column was taken whatever its name.

**Fix.** Each step sends one shard the names of the key's columns, and the job stops if they change.

**Test.** `a_column_that_goes_missing_or_a_key_that_moves_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** Renaming a key's column stops the job too, since the messages are the same. `skip` accepts the new name, and loses that one change.
