# With etcd full, the status said "running, protected"

**Showed.** A worker was killed while etcd refused writes. It was never replaced, and only a warning below the first line said so.

**Cause.** Both words came from the stored record, which could no longer change.

**Fix.** Once swaps have failed for the two seconds that raise the warning, the job is not protected, since no standby could take over. If the refused swap answers a failure, the job is also `recovering`.

**Test.** `a_full_etcd_shows_in_the_status_and_the_job_goes_on_once_it_has_room`, in `tarn-cli/tests/cli/etcd.rs`.
