# state-46: rows that a refill brought back were not counted

**Showed.** `a_state_that_has_spilled_leaves_the_disk_alone_once_every_row_is_back` failed in CI. With twelve copies on four cores it failed in 34 of 600 runs.

**A wrong guess.** It looked like a careless test: a row that had been read might be evicted again before the last one was back. A version that read
until nothing was evicted failed in 66 of 1,200 runs, and saw no eviction at all.

**Cause.** A state counts the rows that only its store has, and stops looking for keys on disk when that count is zero. Steps lowered the count, and the refill's pages did not.
If a page arrived while the test was reading, the count stayed above zero until the refill's last page. No answer was wrong, and the cost was needless reads meanwhile.

**Fix.** Both lower the count. The unchanged test then passed 900 of 900 runs.
