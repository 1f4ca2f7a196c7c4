# tools-807: a job that has moved loses its model when it goes back

It came with the fix of [tools-502](tools-502-a-shadow-kept-its-first-model.md).

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** A job took a savepoint, was given a longer list of blocked cards by `tarn model set`, and moved to another folder by a second savepoint. It later went back to the first. A blocked card then passed, and the log did not name the model.
A job that has not moved keeps the list, and so does one on which the same file was set again after the move.

**Cause.** `import` in `tarn-runtime/src/models.rs` marks every choice that comes with a savepoint as imported, even if that is the job's own. The next savepoint removes those. `take_on` reports only the models that the new savepoint has.

**Fix.** A choice keeps its mark if the savepoint is of a job with the same name. Of two such choices for one model, the one that was set later wins, so a job that is refreshed from its namesake still follows that.

**Test.** `test_a_job_that_has_moved_keeps_its_model_when_it_goes_back` in [`test_starts_and_ends.py`](../../python/tests/test_starts_and_ends.py).
