# admin-410: imported daily totals vanished if one feature had a count of 0

**Found by** the test of the operator's tools at 52b77b7e. No release has it.

**Showed.** Sixty days were imported, with a conditional feature that had `{count: 0, total: 0}` on most. At the key's 16th record, another feature's sum fell from 6,015 to 16.

**Cause.** [A trace](fixes-401-none-without-a-loss.md) is stored as a cell with a count of 0, and its bucket is replaced at each merge. Any such cell was taken for one.

**Fix.** A trace's total is a time after its bucket's. No other cell is one.

**Cost.** None.

**Test.** `an_imported_cell_that_counts_nothing_costs_no_feature_its_history`, in `crates/tarn/src/features/tests.rs`.
