# edits-808: a rule may cross a sort if another rule writes its stream

**Found by** a reading of the code and a test of a Python job on the real programs, at 6965e4c3.

**Showed.** Two rules wrote the stream `alerts`, one of them from behind a sort. An upgrade moved the other behind the sort too. It was accepted, and the stream got payments 1, 1 and 2. Moved the other way, it got only 2. If each rule has a stream of its own, the move is [refused](tools-808-an-output-moves-past-a-sort.md). ab14c33d has this too.

**Cause.** `sides_of` in `crates/tarn/src/upgrade/crossings.rs` leaves out a stream that is written on both sides, and `check_crossings` compares only what both plans have.

**Fix.** Note by how many ways records reach each stream on each side, and refuse if one side loses what the other gains.

**Test.** `test_a_rule_may_not_cross_a_sort_though_another_writes_its_stream_from_there` in [`test_moved_stages.py`](../../python/tests/test_moved_stages.py).
