# serving-15: one fraction rounded a column's large integers

**Found by** the test of features and serving at dd40b911.

**Showed.** A sum of 2^53 + 1 lost its last digit in the Parquet output.

**Cause.** Integers and floats made a column of floats.

**Fix.** If an integer is above 2^53, the column is JSON text.

**Cost.** Its reader must parse that column.

**Test.** `test_a_fraction_in_an_output_rounds_no_integer`.
