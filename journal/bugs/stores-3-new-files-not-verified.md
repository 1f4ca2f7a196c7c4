# stores-3: a verified stop did not read back its own new files

**Found by.** The test of stores under faults at dd40b911.

**How it showed.** The store kept a new file of the stopping point with a bit flipped. The stop succeeded, and on empty disks the job failed.

**Cause.** The full scrub ran before the uploads, and so saw only the objects that were used again.

**Fix.** Under a full scrub each object is read back once it is written, a meta that is stored apart included. A bad one fails that try, and the next sends it again. The leader already reads every part.

**Cost.** A stop downloads its new files too.

**Test.** `a_full_scrub_writes_again_each_new_object_that_the_store_confirmed_and_did_not_keep`.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
