# services-501 and services-511: a large SQL job on etcd could be neither upgraded nor mended

**Found by** a test with real servers, at f3504233.

**Showed.** With a hundred rules on 64 columns, the old version stopped, and the new coordinators exited with "request is too large".

**Cause.** The assignment has the plan as JSON, here 816 kB, and two plans while the job reshapes or resumes. etcd takes 1.5 MiB.

**Fix.** An assignment of over 256 KiB is stored compressed, after a head with its epoch, its leader and its hash.

**Cost.** Stored format 29 has both forms. Nothing measures the next record before the old version stops, so the limit is only further away.

**Test.** `two_large_plans_fit_one_request_to_etcd`, in `crates/tarn-runtime/src/stored_record.rs`.
