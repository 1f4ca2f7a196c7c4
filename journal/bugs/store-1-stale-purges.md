# store-1: a collection left a timer each time that it was emptied

**Found by** the test of keyed state at dd40b911.

**Showed.** 100 keys set and cleared a value with a time to live. A worker with 256 MiB took 502 MiB after 18 million records.

**Cause.** An empty chain dropped its head, which notes that a purge is set.

**Fix.** The head stays until that purge, or until the key is erased. The worker takes 80 MiB after 24 million records.

**Cost.** An emptied collection keeps one small row for up to its time to live.

**Test.** `a_collection_that_is_often_emptied_keeps_one_timer`.
