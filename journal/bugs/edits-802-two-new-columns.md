# edits-802: a column of two new fields has every later upgrade refused

**Found by** a reading of the code and a test of a SQL job on the real programs, at 6965e4c3.

**Showed.** An upgrade added the columns `email` and `phone` to a table, and the new column `coalesce(email, phone)` to a rule behind a join of 30 days. It was accepted. Then an upgrade of another rule was refused, since older rows "may still wait", and so was a mere change of parallelism. That lasts as long as the join's interval. A start with the same statements and parallelism is accepted. ab14c33d accepts the upgrade.

**Cause.** `Route::outcomes` in `crates/tarn-sql/src/succession/routes.rs` notes what each missing field comes to alone. `find_harm` asks about all of them together, and so finds a harm that was not noted.

**Fix.** A plan notes each column's meaning, and a column that has not changed is allowed.

**Test.** `test_a_column_of_two_new_fields_does_not_hold_up_the_next_upgrade` in [`test_sql_later_upgrades.py`](../../python/tests/test_sql_later_upgrades.py).
