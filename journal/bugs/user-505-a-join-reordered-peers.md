# user-505: `join_as_of` reordered one key's records of one time

**Found by** a test of Python jobs written from the manual, at f3504233.

**Showed.** 100 of 100 captures came before their authorisations.

**Cause.** It shared the sort's rule that peers leave in the order of their contents.

**Fix.** They leave in the order of their rows' numbers, which is that of their arrival.

**Cost.** None.

**Test.** `a_join_as_of_keeps_the_order_of_a_keys_records_of_one_time`, in `crates/tarn/tests/waiting.rs`.
