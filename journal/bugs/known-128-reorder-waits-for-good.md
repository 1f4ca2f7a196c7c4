# known-128: `reorder` waited for good, and nothing said so

**Found by** the check of admitted limits at dd40b911.

**Showed.** A key gave no output after its count was imported, after 1,050,000 rejects, and after it was erased.

**Cause.** An unknown key starts at the first number, and a gap of over a million was never passed.

**Fix.** An import is refused unless each later `reorder` is imported too. Notices count their records, and the gap may be larger by that count, up to 2²⁸. The status warns of a wait of 40 seconds, with the key and the remedy.

**Still open.** After an erasure, a key whose numbers go on still waits, now with the warning. Tarn may keep nothing of that key, and cannot know whether its numbers will start again.
To pass over the gap after a wait, for every key that has released nothing yet, would trade this stall for a wrong order in new keys.

**Cost.** An import for a `reorder` that goes by other numbers needs a file with no rows.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_stalls.py`.
