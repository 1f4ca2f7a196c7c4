# fixes-1005: an import outlives a launcher that is killed

**Found** by a test of the fixes to the operator's tools, at 12dd8b33. dd40b911 has it too.

**Showed.** `tarn run --from` got SIGKILL during its import, and its `import-state` process ran on.

**Cause.** Its input is `/dev/null`, so it does not notice that the launcher has gone, and goes on trying the launcher's store.

**Fix.** The process ends when its standard output has no reader. Its input cannot show that, since it carries the operator's consent.

**Not chosen.** A signal at the parent's death. It follows the thread that forked, needs `unsafe`, and would not reach a job that a wrapper script has started.

**Test.** `test_an_import_ends_with_its_launcher`.
