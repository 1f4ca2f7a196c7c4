# clients-225: `--import` made 590.3100000000001 of 590.31

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** That was a `DECIMAL(38,18)`. A 32-bit 12.34 became 12.34000015.

**Cause.** A decimal was rounded twice, and a narrow float was widened bit for bit.

**Fix.** Both go by their digits, as in a backfill.

**Cost and limits.** Text is made and parsed for each such cell. It was not measured.

**Test.** `a_decimal_or_a_narrow_float_becomes_the_float_that_its_digits_give`.
