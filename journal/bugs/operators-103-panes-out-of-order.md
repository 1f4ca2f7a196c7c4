# operators-103: panes were merged out of order

**Found by** the test of operators at dd40b911.

**Showed.** With 300 overlapping windows, 567 of 699 lists were in neither the order of time nor that of arrival.

**Cause.** A block knew a pane only by its windows within the block, so several steps shared a value. The random graphs found the same with only four windows, if the length is no multiple of the step.

**Fix.** Such panes have a *turn*, which keeps them apart and in order. They are merged once the watermark has passed them. The first attempt merged all turns when any window of the block closed, which was too soon for uneven lengths: 19 of 4,000 seeds failed.

**Cost.** With over 64 windows, a record takes a merge as well as a fold for each 64, and a row has a value for each step of the lag. A turn takes four bytes, behind a bit that old rows do not have. Other windows are stored as before.

**Tests.** `crates/tarn/tests/random_graphs.rs` and `python/tests/test_punctuality.py`.
