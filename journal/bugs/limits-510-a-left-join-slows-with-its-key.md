# limits-510: in a left join, a record costs time in proportion to all that its key holds, though no times are equal

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** time-and-tables.md, "Left joins", and known-issues.md name only "records with the same key and the same time" as slow. The guide's own example keeps 60 days. bench/audit/promises.md, P55: a record's cost "does not grow with the job's age".

**Trigger.** Plain SQL. One merchant's payments of 500 bytes wait in a `LEFT JOIN`. All have different times, and none has a match.

**Expected** a steady cost. **Got** 8 µs for each at first, and 55 µs after 400,000, rising in a straight line. With rows of 100 bytes and `--memory 256MiB`, the job fell to 5,000 rows a second at 800,000.

**Repeats.** 3 of 3. The control has 2,000 merchants, and stays at about 8 µs. An inner join of the one merchant stays at 11 µs.

**Cause.** A key's directory of pages is one row. crates/tarn/src/operators/timeline.rs copies it whole in `part` for each page of 2 kB that fills, and in `remove_before` for each that goes.

**Elsewhere** (by reading): `join_as_of` keeps a key's versions in the same structure.

**Fix.** The directory is a tree of rows of 1 to 2 kB. One that an earlier format wrote is a valid head, and is parted at its next new page.

**Test.** `no_row_grows_with_its_entries` in [`timeline.rs`](../../crates/tarn/src/operators/timeline.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** A key with over 256 pages reads a further row or two for a time in its past. Format 29 gains the tree's rows.
