# tools-5: a start from a savepoint trusted its offsets in a restored folder

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** A folder was put back and took eight payments. A start from a newer savepoint skipped five of them.

**Cause.** Positions had a checksum of the last message, but the embedded log answered every question about continuity with the trait's default, "unbroken".

**Fix.** The embedded log compares that message. `Input::continuity` and `landmark_before` have no defaults. `--start-at saved` waives the comparison there, since messages that are copied in get new timestamps.

**Cost.** One read for each partition, in an import or in `tarn recover`.

**Test.** `tarn-connectors/tests/local/restores.rs`, which is seeded.
