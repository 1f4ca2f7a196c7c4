# Two seconds without its right in etcd stop a job until a restart

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** guarantees.md: "Output resumes by itself once the fault is healed".

**Trigger.** A permission is revoked and granted again. A password that is changed and put back does the same.

1. Enable etcd's users, with a role that may read and write `/tarn/JOB/`. Start `tarn run --etcd ...` as that user.
2. Revoke the permission, and grant it again after two seconds.
3. Send a record.

No output came in 45 s. The status said `recovering`, with no warning. After a restart nothing was lost.

**Cause,** by reading. Both coordinators exit. Restarted within the two seconds, they take the error for a refusal, which `admit`, in coordinator/mod.rs, explains for good.

**Test.** None yet.
