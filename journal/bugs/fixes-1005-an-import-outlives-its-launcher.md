# fixes-1005: an import outlives a launcher that is killed

**Found** by a test of the fixes to the operator's tools, at 12dd8b33. dd40b911 has it too.

**Showed.** `tarn run --from` got SIGKILL during its import, and its `import-state` process ran on.

**Cause.** Its input is `/dev/null`, so it does not notice that the launcher has gone, and goes on trying the launcher's store.

**Still open.** No fix was tried, and there is no test yet.
