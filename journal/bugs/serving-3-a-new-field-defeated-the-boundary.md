# serving-3: a new field made the live job count every repeated row twice

**Found by** the test of features and serving at dd40b911.

**Showed.** The record gained `is_online: bool = False` after the backfill, and 50 payments counted twice.

**Cause.** The hash was of all fields, as the running code wrote them.

**Fix.** The boundary notes the fields that any row had, at any depth, and a live record is hashed by those alone. A record that has lost a field, or has another default, still has its row's id, and is set aside. With no id, so is one that lacks a field that every row had.

**Cost.** A few bytes in each memo. A savepoint of stored format 23 has no such note, so its type must stay the same until the overlap has been read.

**Test.** `a_new_field_makes_no_difference_and_a_lost_one_is_noticed`, and `test_each_record_is_counted_once_or_is_set_aside_if_its_row_was_rounded`, which exports random records with DuckDB and pandas.
