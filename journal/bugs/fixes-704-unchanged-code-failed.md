# fixes-704: an unchanged script failed under a new release, or from a savepoint

**Found** by a test of the fixes to the operator's tools, at 19c27e41.

**Showed.** Unhinted keys were both numbers and text, and only a number was stored. The same script was started again, and failed at its first text.

**Cause.** [The check of keys' types](keys-of-another-type-without-a-hint.md) took any other logic for other code. The logic also covers Tarn's build, Python, the processor and every installed library, and a savepoint did not have it at all.

**Fix.** A Python job has a digest of its *own code*: its script, modules, models and arguments, and the versions of the libraries that those modules import. Keys are doubted only if that differs.
The digest is the upper half of the logic, which the record already keeps for the maker of each checkpoint, and a savepoint's manifest has it as an optional field. What a task still doubts now passes through a savepoint.

**Not chosen.** The digest in the plan, which would make every fix an upgrade. In each task's memo, which needs another stored format. Checking only at a higher version, which would miss every edit that keeps its version.

**Wrong guess.** At first the imported libraries were found among the modules' variables, which missed a cached function or a constant (fixes-1002, found by a test of this fix at 12dd8b33). They are now read from the import statements.

**fixes-1001.** Stored format 23 and earlier do not say which code made their state. At the same version it was taken to be this code, so code that changed a key's type in that very step went unseen, and its state was lost.
No rule can serve both: a stored `7` and a first key `"guest"` look just like a stored `7` and a first key `"7"`, but for their values, and a conversion may change those too.
A loss outranks a stop, so unknown code is now other code. An unchanged script with unhinted keys of several types must declare them before it takes on such state. Keys of one type go on as before.

**Cost and limits.** A library that only another library imports, or whose distribution has another name than its package, does not count. Keys from `--import` are always doubted. In tests, `restart_as` takes only the very same job or function for the same code.
A Python job that runs on an unreleased build of stored format 24 or 25 must be stopped for this build, since the two compute a successor's logic differently.

**Tests.** `test_unchanged_code_may_make_a_key_…`, `test_another_version_of_an_imported_library_…` and `test_a_savepoint_does_not_vouch_…`, in `python/tests/test_going_back.py`.
