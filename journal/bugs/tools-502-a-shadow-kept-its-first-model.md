# tools-502: a refreshed shadow went on with the model of its first savepoint

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** It gave another verdict than the original, though nobody had set a model on it.

**Cause.** A savepoint's choice was stored as if an operator had made it, and none was ever replaced.

**Fix.** Such a choice is marked, and the next savepoint replaces or removes it.

**Cost.** A choice that f3504233 has imported has no mark, and stays until a model is set.

**Test.** `a_savepoint_replaces_the_choices_of_the_one_before_but_not_the_operators`, in `crates/tarn-runtime/src/models.rs`.
