# admin-11: a move to another control store failed on the embedded log

**Found by** the test of the operator's tools at dd40b911.

**Showed.** After consent and the import, the job was refused: "another run ... has the same output".

**Cause.** The log could not retire a run, and was taken for a new one.

**Fix.** It can. The retired run's claim stays without its name, which shows that the savepoint's offsets are this log's.

**Cost.** One more request in its protocol.

**Test.** `test_a_job_moves_to_another_etcd_and_keeps_its_log`, in `python/tests/test_going_back.py`.
