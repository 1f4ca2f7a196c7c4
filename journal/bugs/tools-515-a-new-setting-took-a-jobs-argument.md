# tools-515: a Rust job with an argument called `--lenders` no longer started

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** It was refused for a clash with a setting that 519d9e4a did not have.

**Cause.** Only a fixed list of settings gives way to a job's own flags, and three new ones were not on it.

**Fix.** They are now.

**Cost.** Each new setting must still be added by hand.

**Test.** `a_job_keeps_its_arguments_when_a_release_adds_such_settings`, in `crates/tarn/src/api/launch.rs`.
