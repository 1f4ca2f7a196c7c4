# A stop made `reorder` release a key out of order

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** After one undecodable message, two records of another key were written 1.8 s apart, around a stop of 8 s. They came out in the wrong order.

**Cause.** `reorder` gives up on a lost record by the read mark, which was only the clock, so the stop counted as waiting.

**Fix.** None in `reorder`: [the read mark](edges-101-forgotten-by-the-clock.md) now says how far the input has been read.

**Cost.** In a backlog, a key waits for a lost record until the job has read what was in the input five seconds after the wait began.

**Test.** The first test of `python/tests/test_forgetting.py` covers the mark on processes.
