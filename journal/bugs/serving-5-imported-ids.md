# serving-5: imported history was never found under a `tarn::Id`

**Found by** the test of features and serving at dd40b911.

**Showed.** The card "4000" was imported as the number 4000, and other text as no id at all.

**Cause.** An `Id` is stored as its JSON, so an import saw a plain string.

**Fix.** Its shape has a name, which upgrades pass over. Text becomes a string id, and a column of integers numeric ids. Text that is a JSON string stays as it is.
Text that is a number is refused, unless the file has `_exact` and so comes from an export.

**Turned down.** Taking such text for a string. Exports write numeric ids in just that way, and a query may drop `_exact`.

**Cost.** A query must give cards of digits through `to_json`. With `--from` a savepoint of stored format 23, a table that it has is still read as plain text.

**Test.** `an_id_is_text_or_a_number_as_its_column_says`, and `its_shape_names_it_for_imports_but_is_that_of_a_string_for_upgrades`.
