# guards-11: retention passed over a stream that the job no longer had

**Found by.** The test of guards at dd40b911.

**How it showed.** After an upgrade renamed an output, all its messages outlived `--retention 10s`.

**Cause.** Any stream but a present output counted as input that was never released.

**Fix.** A stream that is no input expires too, once the present version has released input, which it does at its first checkpoint. Until then it might fail, and the former version need its unread input.

**Cost.** The unread messages of a source that was discarded expire like output.

**Test.** `a_stream_that_the_job_no_longer_has_expires_once_the_new_version_has_a_checkpoint`.
