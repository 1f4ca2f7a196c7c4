# tools-608: after `tarn upgrade` and a crash, `tarn run --etcd` refuses the version that was running

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** A job under `tarn run --etcd` was rescaled by `tarn upgrade`, and later ended by a kill or by Ctrl-C. The same command was refused three times of three: "another version of the job has replaced this one, and has not been stopped; start that one". There was no other version. Without the upgrade, or without etcd, it resumes.

**Cause.** On etcd each launcher has an id of its own, which makes a conflict with the record. `is_replaced` in `tarn-runtime/src/admission/succession.rs` then finds the job's logic among `versions`, which has the present version too. `refuse_return_after_crash` excuses a launcher only while no upgrade has named an heir.

**Fix.** The record's own version does not count as replaced. The same logic with another plan still does, since that command may be left over from before the upgrade.

**Test.** `test_a_launcher_on_etcd_resumes_a_job_that_has_crashed_after_an_upgrade` in `python/tests/test_recoveries.py`.
