# `--start-at latest` stayed put when a failed import was repeated with newer files

**Found** by reading the code at 519d9e4a.

**Showed.** An import failed, and input went on arriving. The next import had newer files, which had counted that input, and the job read it again.

**Cause.** After a failed import, `latest` stays where it was, so that input which was accepted meanwhile is not skipped. Nothing said which rows those offsets went with.

**Fix.** The count and checksum of the imported rows are stored with the offsets. The same rows keep them. Other rows are refused if the stream has grown, since mended files have not counted the new messages and newer ones have.
The refusal offers a time, or `--start-at previous`.

**Not chosen.** `saved` as the word for those offsets. With `--from` it already means the savepoint's own, and an operator who meant those would have skipped input in silence.

**Cost.** The checksum is of the rows in the job's types, so a mend that changes a type is asked too. The refusal comes only once the files have been read.

**Test.** `test_latest_stays_only_for_the_same_rows`.
