# tools-504: SQL took any text for a key, so an erasure missed a card that was grouped by day

**Found by** a test of the operator's tools with real processes.

**Showed.** With `GROUP BY card, date_trunc('day', paid_at)`, `tarn erase --key CARD --all-stages` said "done: found no state", and the card stayed.

**Cause.** Every key of a SQL job is an `Option<String>`, so the check of its type passed any text. A list with a space in it, or a decimal or a time in another spelling, was missed in the same way.

**Fix.** Each `key_by` of SQL reads an operator's key by its columns' types, and writes it as the stage does. A key of another shape is refused, with the columns. In any language, `--all-stages` now names the stages that it has passed over.
Leaving the period out of the key would change stored state. Erasing every period of a card needs a scan of every task, and was not built. `tarn state` still takes a SQL key only as it is stored.

**Test.** `test_in_sql_a_key_is_read_by_its_columns` in `python/tests/test_erasure_reach.py`.
