# history-2: a 32-bit 12.34 became 12.34000015258789

**Found by** the test of backfills from files at dd40b911.

**Showed.** The live job counted those payments again.

**Cause.** The float was widened bit for bit.

**Fix.** It is the shortest decimal that gives it. If the message had more digits, the [boundary](boundary-old-and-rounded-rows.md) sets it aside.

**Cost.** Each such cell is printed and parsed.

**Test.** `test_each_record_is_counted_once_or_is_set_aside_if_its_row_was_rounded`, which exports random records with DuckDB and pandas.
