# tables-702: a filtered publication gives Debezium's placeholder as a value

**Found by** a test with the real connector, PostgreSQL and Kafka.

**Showed.** The publication had `WHERE (active)`, and the table had a replica identity `USING INDEX` on its key and that column. An update set `active` for a row with 12,800 bytes of notes.
The job's row had the notes `__debezium_unavailable_value`, with no warning. f3504233 stops there and asks for `REPLICA IDENTITY FULL`, with which the row is right.

**Cause.** PostgreSQL turns an update that enters the filter into an insert, and still leaves out its unchanged large columns. `Events::action_of` in `format/debezium/event.rs` gives `Omissions::None` to each insert that has Debezium's context header and lacks `__debezium.oldkey`.

**Fix.** Placeholders are looked for in every insert, as in f3504233. A real text like the placeholder then stops the job, which is the lesser harm.

**Test.** `test_an_update_that_brings_a_row_into_a_publication_…` in `python/tests/test_debezium_tables.py`.
