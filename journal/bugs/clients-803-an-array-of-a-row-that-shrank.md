# clients-803: an unchanged array becomes null when another column shrinks

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** A row had 992 bytes of notes and a `float8[]` of 128 numbers, and its messages had schemas. An update set the notes to `done`. The job's row then had `None` for the array, with no warning.
When the new notes were as long as the old, the job stopped and asked for `REPLICA IDENTITY FULL`, as [the manual](../../docs/debezium.md#a-change-that-cannot-be-read) says.

**Cause.** `may_be_out_of_line` in `format/debezium/columns.rs` asks whether the new row is large enough for PostgreSQL to move the value out of line. But a value that was moved while its row was larger stays there, and Debezium still writes a null for it.
By reading the code, the row also seems too small if the connector's `column.exclude.list` hides some of its columns.

**Fix.** Each row keeps the least size of a value that PostgreSQL could have moved for it, and a null is judged by the row before it too. An update has the value unless that is out of line, so the row before is the one that counts.
A snapshot's row does not show how large it has been, and nor does a row whose columns the connector hides. Those are now in the row of [clients-502](clients-502-a-large-array-became-null.md).

**Test.** `test_an_unchanged_array_does_not_become_null_…` in `python/tests/test_debezium_rows.py`.

**Cost.** A pass over each row's sizes, and up to three bytes for each key.
