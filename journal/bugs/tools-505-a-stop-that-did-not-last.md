# tools-505: `tarn run` started a job again after a stop had been confirmed

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** `tarn stop` came while an interrupted upgrade was being checked. Seconds later that version ran.

**Cause.** The launcher asked whether the job had ended only before its checks.

**Fix.** It asks again after them, and gives up if it sees a stop before the new processes are ready.

**Cost.** A stop that comes once they are ready is still the upgrade's own.

**Test.** `test_a_job_that_is_stopped_while_an_upgrade_is_checked_stays_stopped`, in `python/tests/test_reverts.py`.
