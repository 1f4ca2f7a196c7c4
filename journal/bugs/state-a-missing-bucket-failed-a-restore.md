# A bucket that was said to be missing for a moment failed a restore

**Found by** reading how 404s are judged.

**Showed.** A gateway that answered `NoSuchBucket` for some seconds made a checkpoint seem lost, which fails the job.

**Cause.** That answer counted as the store's own word that an object is missing.

**Fix.** It counts as an outage, for any length of time. The warning says to create the bucket again if it is gone for good. Its objects are then missing in the usual way.

**Cost.** A job whose bucket has really been deleted waits, with that warning, where it used to fail.

**Test.** `a_bucket_that_is_said_to_be_missing_is_only_away`.
