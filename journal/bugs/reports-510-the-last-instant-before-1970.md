# reports-510: 1965-12-31T23:59:59.9999999 became the next year

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** Its date was 1966-01-01.

**Cause.** Microseconds were rounded towards zero.

**Fix.** They are rounded down.

**Test.** `test_times_of_any_year` in `test_sql_values.py`.
