# tools-803: a new stage of features counts as full if its source is given a start

It has the same root as [tools-804](tools-804-a-start-lets-an-insert-move.md).

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** A job had counted three payments, and took a savepoint. The next version added a stage of features with `while_filling="unknown"`, and started with `--from` and `--start-at latest`. Its count over 30 days was 1 at the fourth payment, and not `None`.
A shadow in a new folder gave the same. From the savepoint's own offsets it is `None`.

**Cause.** `make_up` in `tarn-runtime/src/admission/import/former.rs` takes a source that starts afresh out of the former job's state. `Needs::unmet` in `tarn/src/features/filling.rs` then takes it for a new source, whose features lack nothing. By the code, a stage that has no `while_filling` is not refused either.

**Fix.** An import's plan notes its *moved* sources: those that gave the savepoint its records and now start elsewhere. They are no heirs, but the check of filling counts them as going on.

**Cost.** A new stage must say `while_filling` even if `--start-at` reads the stream again from its start, since Tarn does not know that this is all of it.

**Test.** `test_a_new_stage_of_features_has_to_fill_though_its_source_is_given_a_start` in [`test_starts_and_ends.py`](../../python/tests/test_starts_and_ends.py).
