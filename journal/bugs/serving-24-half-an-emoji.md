# serving-24: half an emoji in an ignored field made Python refuse the JSON

**Found by** the test of endpoints at dd40b911.

**Showed.** The answer was 400, "Input data was truncated".

**Cause.** msgspec checks escapes in the fields that it skips.

**Fix.** After an error, lone surrogates are replaced and the JSON is decoded again. It is refused, by that name, only if a replacement is in the record.

**Cost.** One more Python frame for each message: 0.52 µs for five fields, where it was 0.39 to 0.47.

**Test.** `test_half_an_emoji_matters_only_in_a_field_that_is_read`.
