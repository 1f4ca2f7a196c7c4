# formats-8: a field that serde skipped was written as the schema's default

**Found by** the test of formats at dd40b911.

**Showed.** `limit: None` was written as 500.

**Cause.** The library takes a skipped field for one that the type lacks.

**Fix.** Serde never shows the value, so the sink reads such a record back, and refuses it unless the type skips the field again. With `flatten`, serde does not tell skipped fields from missing ones, so both are checked if their default is not empty. A type that cannot read its own datum may skip only a field whose default is null or empty.

**Turned down.** Allowing just the empty defaults. A type that skips `true` would get `false`, and one that skips "DKK" could not have that default.

**Cost.** A record with a skipped field is written twice and read once. The format asks for `Deserialize`, which a job's records have.

**Tests.** `a_field_that_serde_skips_never_takes_a_default_with_a_value` and `a_skipped_field_takes_only_a_default_that_would_be_skipped_too`.
