# formats-7: a decimal that was read into an `i128` had its bytes reversed

**Found by** the test of formats at dd40b911.

**Showed.** 1250 became -39856070686113336876600089823093456896.

**Cause.** Any 8 or 16 bytes were taken for a little-endian integer.

**Fix.** Bytes keep their Avro type. A decimal gives its unscaled integer, and only the library's own `fixed` types are little-endian. Other bytes are no number, and a decimal is no `String`.

**Test.** `bytes_are_a_number_or_a_text_only_if_their_type_says_so`.
