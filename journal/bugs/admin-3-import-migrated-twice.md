# admin-3: `--import` beside `--from` migrates values that need no migration

**Found** by the test of the operator's tools at dd40b911.

**Showed.** A stage that the savepoint lacked was imported as 250 cents, and became 25000.

**Cause.** Its files are in the code's types, but the stopping point has the savepoint's version.

**Fix.** That import is refused, with two ways on. To accept it, a stopping point would need a version for each stage.

**Cost and limits.** One more refusal. The script that found the bug expects the value, so it now stops at that refusal.

**Tests.** `an_import_that_a_migration_would_convert_in_vain_is_refused`.
