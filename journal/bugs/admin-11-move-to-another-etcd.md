# A move to another control store fails on the embedded log

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** savepoints.md: such a move needs only `--from` and the new `--etcd`, and a refused start changes nothing.

**Trigger.** The job keeps its folder.

1. Start `tarn run --etcd ...`, send two records, and run `tarn savepoint --stop saved`.
2. Start in the same folder, with an empty etcd and `--from saved --yes`.

It imported the state, said that the input "is new in this folder", and was then refused: "another run ... has the same output". With a new `--dir` it works.

**Cause,** by reading. `Takeover::carry_out` does not retire the run in the embedded log. `is_log_new` is wrong here too, so mending only the retirement would count all input twice.

**Test.** None yet.
