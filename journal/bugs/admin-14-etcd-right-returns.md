# admin-14: two seconds without its right in etcd stopped a job until a restart

**Found by** the test of the operator's tools at dd40b911.

**Showed.** A permission was revoked, and granted again after two seconds. No output came in 45 s. After a restart nothing was lost.

**Cause.** Both coordinators exit. Restarted within the two seconds, they were refused, and then explained that for good.

**Fix.** A coordinator that etcd itself has refused asks again every two seconds, and explains meanwhile.

**Cost.** None.

**Test.** `a_job_goes_on_once_its_user_has_its_role_again`, in `crates/tarn-cli/tests/cli/etcd.rs`.
