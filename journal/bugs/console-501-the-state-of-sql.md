# console-501: a SQL stage's state is shown in its inner form

Found by a test of the console in a browser, at f3504233.

**Showed.** A sum of 13.85 was 1385. `lag` showed "Nothing" for a key that held a value (console-502). A window had bytes and hashes for its key and its columns (console-503). `["0042", -5]` was not found, though `["0042",-5]` was (console-504).

**Cause.** The state is shown by serde, which knows no column's name or type. A key is sought as the very text that was typed.

**Fix.** A compiler can give a stage a function that presents its values, and SQL's shows each aggregate's name and result. `lag` shows its list. A key is read by its columns' types, as it already was for an edit.

**Left.** `tarn state set` takes the inner form, which is no longer shown.

**Tests** are in `python/tests/test_sql_state.py`.
