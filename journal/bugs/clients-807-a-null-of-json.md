# clients-807: a `jsonb` column with JSON's null cannot be read into an optional field

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** A `jsonb` column held JSON's `null`, and the job's field was `dict[str, Any] | None`. The job stopped, since "null" is not an object. With dead letters the row's key was deleted.
An optional class and an optional list did the same. SQL's null was read rightly, and so was JSON's for the type `bool | str | int | None`.

**Cause.** `write` in `format/row/wanted.rs` takes only an empty cell for the null of an optional type. `Row::with_parts` parses a column of JSON only if it starts with a brace or a bracket.

**Fix.** In Python, JSON's null fills an optional field that is not text. In Rust an `Option` of a struct or a list still stops the job, since serde does not say what an `Option` holds, and an `Option<String>` gets the text `null`.

**Test.** `test_a_null_of_json_…` in `python/tests/test_debezium_rows.py`.

**Cost.** None.
