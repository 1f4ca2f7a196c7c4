# formats-8: a field that serde skipped was written as the schema's default

**Found by** the test of formats at dd40b911.

**Showed.** `limit: None` was written as 500.

**Cause.** The library takes a skipped field for one that the type lacks.

**Fix.** A skipped field takes a default only if that is null, or is zero or empty in a field that is no union. With `flatten`, serde does not tell skipped fields from missing ones, so the rule holds for both.

**Still open.** Serde never shows the skipped value. A type that skips `true` or "DKK" gets the empty default. Refusing every skipped field would end each job that skips `None`, and reading the record back needs `Deserialize`, which the format does not ask of a sink's type.

**Test.** `a_field_that_serde_skips_never_takes_a_default_with_a_value`.
