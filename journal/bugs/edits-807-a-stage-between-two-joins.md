# edits-807: a table that is read again costs the state between its two joins

**Found by** a reading of the code and a test of a SQL job and a Python job on the real programs, at 6965e4c3. It was in no release.

**Showed.** Transfers met a table of accounts by their payer, passed a frame of 30 days, and were to meet the table again by their payee. The upgrade discarded the table, as the manual asks. It was refused, since the frame's sort "keeps what it made of the first reading", though that never gets a change of the table. The advice is to discard it. Python's `join_table` with a `process` between is refused too. ab14c33d accepts both, and is right.
This refusal and that of [tools-808](tools-808-an-output-moves-past-a-sort.md) also give their advice in Rust's words, whatever the job's language.

**Cause.** `check_refills` in `crates/tarn/src/upgrade/refills.rs` follows the source through the first join, whose results are only the transfers.

**Fix.** Follow only the ways by which changes reach the table's side of a join, and stop at any other join that takes them as its table.

**Test.** `test_a_table_is_read_again_without_the_stage_between_its_two_joins` in [`test_moved_stages.py`](../../python/tests/test_moved_stages.py).
