# serving-20: a quote that was escaped by a backslash garbled its cell

**Found by** the test of features and serving at dd40b911.

**Showed.** Spark's default CSV changed a shop's name, and the live job counted the payment again.

**Cause.** That of [known-135](known-135-rows-between-two-quotes.md).

**Fix.** The same. The message names the backslash, and Spark's option.

**Cost.** Such files must be exported again.

**Test.** `stray_quotes_swallow_no_rows`.
