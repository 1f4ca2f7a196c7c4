# limits-508: each `tarn model set` leaks the old Python model, if that has a cycle of references

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** models.md: "A worker holds two versions, and up to five around a switch". guarantees.md: "Apart from state, nothing grows without bound".

**Trigger.** Plain use. The model is an object of 60 MB that keeps one of its own methods in a field. It is replaced 15 times, with 20,000 records after each. `--memory 512MiB`.

**Expected** at most 640 MiB. **Got** 57 MiB more for each change, and 953 MiB at the end, on every worker. Nothing was freed in the 10 s after.

**Repeats.** 2 of 2. The control's model has no cycle: 152 MiB throughout.

**Cause.** Only Python's collector frees a cycle, and nothing calls it. python/tarn/_process.py:49 has it wait for 50,000 more live containers, which a steady job never has. A model that has aged needs a hundred times as many. Line 48 freezes the first model, so that one can never be freed.

**Elsewhere.** Limits-509, and any stage whose records leave cycles that hold large buffers.

**Fix.** The thread that drops a version runs Python's collector.

**Test.** [`test_replaced_models.py`](../../python/tests/test_replaced_models.py).

**Cost.** One collection for each replaced version, which holds the interpreter for a time in proportion to the objects made since the start. The first version is frozen, so if it has a cycle it is never freed. That is one version at most.
