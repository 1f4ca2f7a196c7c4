# clients-302: a migration ran without the script's `decimal` context

**Found** by the test of clients at 3acd9cf2.

**Showed.** Under `rewrite_state`, 12.5 cents became 12 despite `ROUND_HALF_UP`.

**Cause.** A reshaping runs on another thread, which has its own context variables.

**Fix.** That thread is given the script's, as they were when the job was built.

**Cost and limits.** A `threading.local` still differs there.

**Test.** `test_a_migration_rounds_as_the_script_has_said`.
