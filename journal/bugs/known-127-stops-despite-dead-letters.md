# known-127: a failing `merge`, or a comment, stopped a job that had dead letters

**Found by** the check of admitted limits at dd40b911.

**Showed.** One payment in another currency failed the job at every restart. And after a kill, a comment above a function made the replay of its dead letter differ (known-127-edit).

**Cause.** Panes were merged in place, so nothing could be undone. A letter's line numbers counted as output.

**Fix.** Panes are merged as copies. A window whose merge fails is a dead letter, with its panes' values. A replay compares a letter without its line numbers, and the letter is padded so that its size does not depend on them.

**Cost.** A Python letter has a few spaces before its last brace. They were after it at first, and `tarn tail` then showed the letter as text. A change to the text of a line in the traceback still makes the replay differ.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs`, `python/tests/test_punctuality.py` and `python/tests/test_stalls.py`.
