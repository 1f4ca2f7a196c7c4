# clients-603: Avro that is only bytes has no length

Found by a test against Confluent's Python client at 446ea3de.

**Showed.** A topic's whole schema was `"bytes"`. The message `hello` became a dead letter, and `\x04ab` was read as `ab`. A sink's `hello` reached Confluent's deserializer as `\nhello`. Bytes in a field of a record were right both ways.

**Cause.** Confluent's serializers make an exception for this one schema, and put the bytes after the id with no length. `format/avro/mod.rs` read and wrote an ordinary datum.

**Fix.** Tarn makes the same exception, by the writer's schema in a source and by the job's in a sink. Messages that Tarn's sink has written so far have the length, and a replay must repeat them, so the changelog asks for a stop.

**Test.** `test_a_message_whose_avro_schema_is_just_bytes_has_no_length` in `test_foreign_writers.py`.
